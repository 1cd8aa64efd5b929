# A node's baseline kept its earlier subtree

**Found by** a model tester of the operator's tools, as a lead. After a feeder got a new parent, an amendment's "after" of that parent had the feeder, and its "before" did not.

**Cause.** The baseline summed the first run's zones by the first run's tree, and so did the previous day's carried load.

**Fix.** Each earlier zone stays with its lowest node that the queried run enforces, and is summed by that run's tree.

**Limit.** Zones are matched by node id, because the rosters are deleted after 35 days and a baseline must not change then. Homes that the grid assigns to a node of another id count as a change of load, like new homes.

**Test.** `GridRoutesTest.movesTheBaselineOfAFeederToItsNewParent`, which failed before. **Cost:** a baseline no longer lists nodes that only the first run enforced.
