# A6: an enrollment or a removal changed frozen slots

**Found by** a model tester of the operator's tools.

**Cause.** The amendment subtracted the base's standard profiles and added those of its own roster, in all slots.

**Fix.** Frozen slots are copied from the base. To keep the total a sum of selections, a removed home stays in a run with frozen slots, and a new
home is counted at 0 W in them; `EarlierTokens.addedRows` tells its host so. Leaving new homes out was simpler, but would have taken away their selection.

**Tests.** `ContinuedRunTest.keepsFrozenSlotsAfterARemoval` and `countsANewHomeFromTheFirstUnfrozenSlot`; both failed before.
