# 0603: Large sites did not move again after a missed limit (C10, open in part)

**Found by** a model tester of results, and by 0380.

**Cause.** Only a descent has so little damping that a load of 400 kW moves. Whatever it chose in ten iterations stayed.

**Options.** `SearchModel` on 60 problems of 600 homes with six such sites, each with a limit 3% above the peak of a central local search:

| after a missed limit | misses | `limits` seeds 356, 590, 729 and 731 |
| --- | --- | --- |
| No change | 11 | All met, after the other fixes had reordered their events |
| A margin of at most 2.5% that does not grow | 11 | Not run |
| A new descent | 1 | 590 missed |
| **The strict refinement starts at the descent's damping** | 2 | All met |

**Tests.** `SearchQualityTest.largeSitesMoveAgainAfterAMissedLimit` has two seeds that were missed before. Seed 7 is the one of the first 40 that is still missed, and is an expected failure.
The two causes of 0380 are not fixed. The script, whose limits come from a MILP solver, still fails: its second problem is missed by 16%.
