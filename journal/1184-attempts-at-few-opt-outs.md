# 1184: Attempts at three wrong totals (open)

None of these changes is in the product.

| test | what I built | result |
| --- | --- | --- |
| `RevisedShiftTest.aBatchCountsAFewOptOuts` | An opt-out takes the default plan minus the counted shift as its reference, so it is an offset and joins any batch | The test passed. But a batch is opened whole, so if nearly all homes opt out, none was counted: 140 and 245 estimates instead of 22 to 64. That is journal 0964's bug again |
| `RevisedShiftTest.anAmendmentCountsSomeOptOutsIfAllButOneOfFewHomesOptOut` | Below 2.5 times `min_movers`, up to 16 retries in which about `min_movers` random homes move | The test passed. In 10 seeds each, 34-39 of 72 and 39-45 of 78 homes stayed estimates, but always 65 of 66. So it only narrows the range, and each retry gives the root one more sum of a subset of the same moves. I did not audit that |
| `MovedLoadTest.countsASecondRevisionOfExactlyMinMoversHomes` | A `SelectionSketch` of 513 words instead of 9 | The test passed. It adds 4 KB to each reply and each stored sketch, cannot be compared with the sketches of ledger format 5, and still fails when two positions collide |

`RevisedShiftTest.countsTheRestOfABatchAfterItsRootAndAMemberFail` has no attempt yet (journal 0983).

A model tester also found that a new local cost of the selected plan is never counted if nothing else changes. From reading: the home has no offset, and its shift has the same watts, so it is not revised.
No fix was built. Expected failure: `MovedLoadTest.anAmendmentCountsANewLocalCostAlone`.
