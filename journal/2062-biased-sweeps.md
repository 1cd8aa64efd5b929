# 2062: Sweeps with more faulty devices, and restored checks

**Problem.** The leak of [2060](2060-reveal-checksums.md) needed a root that damages arbitrary fields. A third of the random seeds have a faulty device, and few of those have that kind, early in the date's first run.

**Method.** Every second seed of these sweeps ran a variant of `RandomScenario` that is not committed: always faulty devices, three quarters of them with flipped bits in any field, starting at up to their 200th output; always several later runs, and delivery runs.

| finding | cause | fix |
| --- | --- | --- |
| A healthy holder was excluded in 2 of about 300 such seeds, and an update was withheld in a third | The counts that a holder forwards to its pool's leader had no checksum. The leader then contradicted the other two sides, and was outvoted | A checksum, so the sender is accused. No sum was at risk, since all three sides must release |
| `RANDOM_GRID` 1102101: the energy of one home | The audit compared updates by identity. A new root had repeated a withheld update exactly, after a move, so the two totals differed only by that move's energy, which is exempt | The audit compares values, and exempts a total only if every home's updated energy equals that in one earlier total |
| An exception in `ConditionChecker` | It read a shortened array from the copy that a gateway forwards | It reads what the host sends |

**`RANDOM_DATE` 9200** (untraced in 1900) was replayed at 831e96a1. An `--only-if-met` amendment judged its second update on totals in steps of 5 kW: 302,496 W for an exact 303,083 W. It reverted the update there, and a root never opens the same change twice.
So the seed had only been shifted. Conditional runs now search on exact totals, which removes that comparison; I did not rerun the old history without the rounding.

## Restored checks

| check | now | mutation that it detects |
| --- | --- | --- |
| `DeliveryChecker` had counted only readings that change the energy | It bounds three kinds apart, since only equal kinds complete a split, and requires each home to be reported | An update that takes only changes of the energy |
| `LookaheadUpdateTest` had lost its cases of 100 and 130 opt-outs | They are back at the rule's limits, 100 and 84 waiting. The former 32 needed the exemption that broke I5. Once all homes opt out, fewer than 64 of each kind may wait | An update that gives up if one part cannot be split: 3 of 5 cases fail |
| `UpgradedRevisionTest` was deleted | Its two scenarios are data directories in `ConvertedInstructionTest` | None was needed: one failed |

The conversion had recorded no instruction for imported plans without a served record. After a revision under 25b67d8, today's rule chose another candidate, and a charge that had run at 02:00 was due again at 18:00. Revised plans now always get a record.

**Wrong guess.** That fewer than 64 homes in all wait once everybody has opted out. It was 85: 64 is the bound of each kind.

**Later findings.** A zone's repeated moves had too few coins ([2063](2063-sixteen-coins.md)). `ReplyDecoder` took a long plan for an earlier short one with the same day, and reported a change of its night; it now tries long plans first where the night is counted.
`RANDOM` 1109731 was the checker's too: it compared a revision's true time with an opening on the leader's clock, which was ahead. So a revision after the close of an amendment of 80 ms seemed to precede it.

**Step matching on the rounds.** `RemainingExposureTest` required that none of 500 homes is recovered from the rounds of seed 304, and a change of the search made it one. On seeds 300-315, d1a85489 has one home in 4 seeds, and a67f5763 two homes in 1 seed.
So zero was that seed's luck (1944 had said so), and the exposure has not risen. A first change permitted two homes in that seed, which a model reviewer rejected, since it would miss a fivefold rise. The test now sums those 16 seeds, and permits the 4 homes of d1a85489.

**An update that would fit later** (`RANDOM` 1111079). Three homes' update raised the peak and was reverted. Later moves shifted the peak, and the update would then have lowered it. The checker added it to the final round, and so required a second opening, which the design forbids.
It now adds it to the round at which the root reverted it. The root could keep the opened sum and try it on later rounds; that is not built, and those homes wait for an amendment.

**A damaged stop report was committed.** A root's flipped bit turned `STALLED` into `LIMIT_INFEASIBLE` in a run that met its limits. Only the bound had a copy in the round's notice. The stop report now has one too, and a root whose two copies differ is excluded.

**A large update waited behind a small one** (`RANDOM_GRID` 1115409). An update of 5 homes never beat round 0, so 20 of 43 homes waited 22 s for the search on it. A much larger update now interrupts such a search.

**The worst shortfall in an amendment** (`RANDOM_DATE` 1120677). The root reverted a second update that lowered the sum of the shortfalls, because it raised the worst slot above that after the first update. The checker had compared only with the inherited round, which was worse still. It now also compares with the amendment's first round.
A new root likewise takes that limit from the round at which it continues (`RANDOM_GRID` 1126583), and the checker now does too.
