# 0602: An amendment committed its last total instead of its best

**Found by** a model tester of the core.

**How it showed.** After all homes added 50 W, 8 of 14 amendments broke a cap that was met without any move, and ended `stalled`.

**Cause.** While new plans raise the cost, no total is committed, and none was kept. The stop reason referred to the best total, and the round to the last.

**Fix.** `RoundSelector` keeps the best such total as the deferred round, whose tokens the coordinator already stores for the reserve.

**Test.** `RevisedShiftTest.anAmendmentThatRaisesTheCostCommitsItsBestTotal` violates `PERSISTENT` at 25b67d8 in three of three seeds. The script holds.
