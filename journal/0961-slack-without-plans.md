# 0961: The bound revealed how far a single estimate's load had fallen

**Found by** the author of 0762, who listed it as a cost.

**How it showed.** One of 200 homes revised by +500, -2,000 or -5,000 W. The published bound was 166,319, 163,319 or 151,319 W, and the run named that home as `waiting`.

**Cause.** The member computed its slack from its offset.

**Fix.** Members send no slack, so a reply has one statistic again. The coordinator takes the slack of every estimate from the power limit, as it did for lost plans (0763).
A bound that is no longer positive is withheld, and withdraws the earlier bound of the same total.

**Why a tighter bound cannot be private.** Take two runs that differ only in the unopened offset of one home. If nothing published depends on that offset, both have the same bound, or both have none.
The offset may put the home at minus its power limit in every slot, and the bound must hold in that run. So it is that low in both. Withholding the bound only for a large offset reveals the same comparison.
The argument holds for a proof of infeasibility too. Only the factor is loose: the slack also allows for an anchor at the power limit, because the anchor is private as well.

| option | why not |
| --- | --- |
| The members' slack, if `min_movers` homes are estimates | Two successive bounds differ by the one home that has revised between them |
| Random noise | To hide the offset it must be as large as the power limit |
| Estimates as fixed, with a smaller count of homes | The bound exceeds the peak of the instructions (C4) |
| Publish the negative bound | True, and says nothing. d949a0b7 published -19 kW for 600 homes with 540 estimates |

**C13 is therefore open for a run with many estimates, and has no fix within privacy.** Both `k7` scripts are such runs, so subtracting the batch earlier would not give them a bound, and was not built.
Nor can any search give a bound if all hosts stall before an iteration has had timely answers (`aRunWhoseLastIterationStallsHasABound`).

**Tests.** In `ClaimCoverageTest`, `theBoundIsIndependentOfTheOffsetOfASingleEstimate` fails at d949a0b7. The tests that require a bound or a proof beside an estimate now set a power limit of 17,250 W instead of 1 GW, and allow
for that slack. `aRunWithSlowHomesAndRevisionsUntilTheCloseHasABound` is an expected failure; the same run with one revising home has a bound.

**Cost.** Each estimate lowers the bound by about twice its power limit, 200 kW by default, instead of 1-2 kW. A limit that is infeasible by less is searched for until the iterations run out.
