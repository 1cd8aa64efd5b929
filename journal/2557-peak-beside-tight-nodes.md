# 2557: The peak beside infeasible transformers

**Open.** `InfeasibleLimitTest.thePeakIsWithinOnePercentOfACentralSearch` still fails. The gaps are in percent of the saving.

| seed | gap | central moves only below infeasible nodes | only below feasible ones | with cost cycles repeated while they gain 0.5% |
| --- | --- | --- | --- | --- |
| 8 | 0.22 | | | 0.22 |
| 9 | 1.19 | 0.40 | 1.03 | 1.23 |
| 10 | 1.51 | 0.10 | 0.56 | 2.01 |
| 11 | 0.30 | | | 0.92 |

My guess was that one refinement of the cost is too few. Repeating it did not help, and cost 264 polls per home instead of 229.
More of the gap lies below the feasible nodes, where the central search moves single homes into the room under a limit. The root needs five of a zone's 20 homes to move at once.
