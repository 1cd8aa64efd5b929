# A6: an enrollment or a removal changed frozen slots

**Found by** a model tester of the operator's tools.

**Cause.** The amendment subtracted the base's standard profiles and added those of its own roster, in all slots.

**Fix.** Frozen slots are copied from the base. To keep the total a sum of selections, a removed home stays in a run with frozen slots, and a new
home is counted at 0 W in them; `EarlierTokens.addedRows` tells its host so. Leaving new homes out was simpler, but would have taken away their selection.

**Tests.** `ContinuedRunTest.keepsFrozenSlotsAfterARemoval` and `countsANewHomeFromTheFirstUnfrozenSlot`; both failed before.

**A bug of the fix.** A model tester of the fix found that `addedRows` was also derived for amendments of format 5, whose selections then no longer
summed to their total. It now depends on the format in which the run opened; the test has a case for each.
