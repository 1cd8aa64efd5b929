# D4, D9, D10, D11, D16 and T2: leaks that stay

**Found by** model testers of privacy, and journals 0361, 0365 and 0431. Except for the audit, the options below were reasoned about, not built.
`SubtractionTest` and `RemainingExposureTest` have an expected failure for each leak.

## D4: the unfrozen slots, or the lookahead, of one home

Restoring the audit as it was before 9ae1742 failed 8 seeds of `ScenarioTest`. In each, the amendment had not changed the zone, so the pair was two rounds of its base. The audit now counts
the unfrozen slots again, except for such repetitions. It catches the constructed case, and none in seeds 1-150 of the three random scenarios.

| option | verdict |
| --- | --- |
| Sketch the unfrozen slots | Earlier rounds were sketched before the boundary was known, and offline homes cannot repeat that |
| A sketch per slot | Nine words per slot in every reply |
| A return to an earlier plan counts as no move | An amendment could then not undo wrong prices |
| A second sketch for the lookahead | Feasible. The proof is a lower bound, so a zone with few more than `min_movers` long plans could have all later totals withheld. It changes the stored guard |

## D16: four totals

The guard would need the least number of homes in any linear combination of totals, and a sketch bounds only the combinations that are tried. Under prices, each run can
give a new equation about the same moves. Holding `min_movers` random movers still in each repeated run spoils one combination, but those homes pay more, and a limit
that needs them is missed. Enough runs would still solve for each home.

## D9: two dates

If only one home's default plan differs between two dates, their exact rounds 0 differ by it. The only exact remedy counts homes at something else: omitting `min_movers`
random homes from every round 0, for the whole day. That breaks the promise that a connected home is counted at its plan, and creates the equations of D10.

## D10: a year of batches

The operator knows each batch's members and sum. With constant loads, more batches than latecomers determine them all. Fewer batches only postpone that; the
alternatives are noise, which ends exact totals, and never counting late plans.

## D11: steps and working totals

An exact sum shows any change that is distinctive in some slot. No rule that counts homes prevents that.

## T2

| seed | trace |
| --- | --- |
| `RANDOM` 710546, `RANDOM_GRID` 710629 and 830376; now also `RANDOM_GRID` 121 | Still reported. In each, the other homes of a batch of two or three change by one multiple of their changes in another batch, since the simulator's revisions are flat 1-3 W. The leak is real for such data, but an id can show equality only. The data and the checker are unchanged |
| `RANDOM` 830588 | The audit fitted a signal of 6 slots to a working total that differed from round 0 in two default loads. It passes now; I did not find out why |
| `RANDOM` 710162 | Still reported. With `min_movers` 1, four offsets wait as one batch, and `OffsetChecker` judges two of them |
