# 0598: A batch raised the worst shortfall, and frozen slots counted against a node (C11)

**Found by** model testers of histories and of results.

| how it showed | cause | fix |
| --- | --- | --- |
| A batch raised the worst slot's shortfall from 40 to 450 kW | A batch with the last round's shifts was checked only for its cost | It passes `canCommit`, like every other round |
| An amendment exited with 3 for slots after midnight that were frozen | Only the leading frozen slots were left out | The search and the node's `violations` leave out a frozen lookahead |

The ledger's `cost` still has those slots, so that stored logs replay. They are constant unless a short plan's morning can still change.

**Tests.** `RevisedShiftTest.aBatchDoesNotRaiseTheWorstShortfall` and `SearchLoopTest.aNodeHasNoLimitInFrozenSlotsAfterMidnight` fail at 25b67d8. Both scripts hold.

**Cost.** Such a batch waits for an amendment.
