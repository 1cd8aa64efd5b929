# 1161: Homes with the same two plans ended 28% above the optimum

**Found by** a model author who followed a lead about homes with two plans that miss an easy cap.

**How it showed.** 2,000 homes could each run 3 kW in the evening or at night. The search said `stalled` at 4,602 kW, for an optimum of 3,600 kW. In every iteration all homes of one side proposed the move, so the root could only choose among three
whole cohorts. An amendment with a cap 20% above the optimum ended with `budget` and missed it in 17 of 20 seeds.

**Cause.** `ResponseModel` estimates the size and the directions of moves from the deviations between proposals. Equal moves have none, so it predicted that the total ignores prices, and each Newton step put the whole price on one slot.
The dither of the prices, which has the size of one move, vanished too. With one or two cohorts the result was right.

**Fix.** The norm of the mean move is a lower bound on that of a move. If it exceeds the deviation, it is the size, and the mean is the direction. There is no new constant.

`SearchModel`, peak over that of an even split, mean and worst of 10 seeds:

| homes | same move, before | after | a tenth differ, before | after |
| --- | --- | --- | --- | --- |
| 1,600 | 1.23, 1.28 | 1.00, 1.02 | 1.00, 1.00 | 1.00, 1.00 |
| 2,000 | 1.25, 1.28 | 1.00, 1.01 | 1.00, 1.00 | 1.00, 1.01 |
| 3,000 | 1.15, 1.17 | 1.00, 1.00 | 1.01, 1.16 | 1.00, 1.00 |
| 5,000 | 1.09, 1.09 | 1.00, 1.00 | 1.02, 1.09 | 1.00, 1.00 |

With generated homes (1,200 to 10,000, `peak` and `variance`, 30 runs) the mean never exceeded the deviation, so the results are identical.

| option | why not |
| --- | --- |
| Only the size | Built. 5,000 homes still ended 9% above the optimum |
| The size of the whole sum, as for a sole proposal | Built. 2,000 homes ended up to 14% above it |

**Left.** If two plans differ between homes only in their power and by a few slots, single runs of 1,600 or 2,000 homes still end above the even split: the worst of 80 runs by 5% before, and by 7% after.

**Test.** `SearchQualityTest.halfOfTheHomesMoveIfAllHaveTheSameTwoPlans`.
