# 3082: A reduction was refused after a transformer had changed its feeder

**Found by** a model tester. The fix of 2554 only refused the request until a rolling amendment had run.

**Cause.** The cap and the assessment took the node's total under the result's grid.

**Fix.** `ReducedNode` sums the result's zones under the amendment's grid, for both. The admission computes the new cap again, so it still refuses one that a `grid set` has overtaken. Moving a node into or out of a node that has a cap stays refused: that cap was agreed for other homes.

**Tests.** `AmendmentRoutesTest.measuresAReductionFromTheHomesThatANodeHasAfterAFeederHasMoved` and `ChangedGridTest.comparesAReductionWithTheLoadOfAFeederThatHasJoinedItsNode`.

**Cost.** A node's reduction plans the grid once more under the ledger's lock, and each view of its assessment maps the roster. Neither was timed.
