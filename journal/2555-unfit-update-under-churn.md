# 2555: Returning homes kept an unfit update from a second cycle (S4)

**Found by** the simulator: `field --repeated-failures` with 3,000 homes ended above 1% in 4 of seeds 1-12, at most at 2.4%.

**Cause.** An update that misses the last round's cost gets one more cycle once the search has stopped. Each last bound takes 8 s, in which enough homes return to resume the search with a probe, so it never stopped. Probes and bounds alternated for 30-40 s, and the update was reverted at the close, in seed 5 for 68 W.

**Fix.** That cycle starts as soon as the search would stop. An update that still does not fit is reverted after one bound.

| seed | gap before, % | after |
| --- | --- | --- |
| 1 | 1.81 | 1.06 |
| 5 | 1.52 | 0.55 |
| 12 | 0.88 | 0.42 |
| 7, 8, 11 | 2.43, 0.87, 1.32 | the same |

The new seeds 101-108 end at 0.19-1.27%, with 3 above 1%. They were not run without the fix.

**What remains.** Two causes, both from `min_movers`:

- Fewer than 32 homes wait at the close. In seed 106, six of them add 0.56%.
- About 50 homes wait, and fewer than 32 of them answer any one attempt, which takes up to 16 s from the search (seeds 7, 11 and 103). These seem to be homes that are both slow and failing; that is not traced.

**Test.** `FieldTest.anUpdateThatNearlyFitsIsCountedWhileHomesKeepReturning`, which is tagged `slow`.

**Cost.** The extra cycle polls where the bounds did not: the three changed runs have 263 polls per home on average, instead of 188.

**Real processes.** `fleet field --repeated-failures` ended with "agent 877 is not running in this fleet". It now submits after a home's restart, puts device faults only on steady homes, keeps a restarted home's delays, and does not wait for connections.
One run of 1,000 homes, seed 102, on four shared cores ended at 1.20%, with a committed gap of 0.46% and 34 homes not counted exactly.
