# 2850: Restoring an earlier cap undoes the neighbouring reduction

Fixed in [3080](3080-recovery-after-a-restored-cap.md).

**Found by** a model tester. With 200 homes, a cap on 19:00 is met, and an infeasible reduction takes 20:00 from 184 to 60 kW. Revisions exceed the cap. The rolling amendment restores it, and left 20:00 at 118 or 183 kW in 5 of 5 runs, although moves to 21:00 suffice.

**Cause.** `CapRestoration` ([2550](2550-caps-before-the-first-round.md)) drops the missed caps, and its best total becomes a round. The homes that it has moved into their periods must then return, which needs twice `min_movers` homes.

**Attempts.** Neither is in the product.

| attempt | outcome |
| --- | --- |
| Bound the missed slots at their updated totals, and drop the caps only once that search stops or is overdue | Simulated, 18 of 20 seeds keep the reduction, against 0 of 4 without it. With real processes, 5 of 10 dates keep it, 2 lose 6 to 9 kW, and 3 lose all. The earlier cap was met in all 10. A feasible second cap was missed by 0.6 kW on 1 of 2 dates |
| Search under all limits first, and rank the totals by the bounded problem | 20 of 43 tests of `EarlierCapTest` with 20 seeds failed; the failures that were read had lost the reduction |

The bounded search needed 22 to 307 iterations where it succeeded, and delays the amendment's first round by those. In the failure that was traced, homes moved to 20:00 and 21:00 together, and others returned to the cheap 19:00, until 200 iterations were spent. A bounded search that ignores the prices was not tried.

**Test.** `EarlierCapTest.isRestoredWithoutUndoingTheReduction` is expected to fail: 20:00 ends at 184 kW instead of 60 kW.
