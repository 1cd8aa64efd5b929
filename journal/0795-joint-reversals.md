# 0795: Homes that took back overlapping batches were never counted

**Found by** a model tester of the core.

**How it showed.** Three batches had 100 random homes of 240 each. All homes then returned to their first plans, and stayed estimates.

**Cause.** Reversals were grouped by the batches that they undo. That gave seven small groups, and each had to be opened alone.

**Fix.** `JointReversal` adds the reversals to every subset of the undone batches, by the XOR of their ids, and counts the homes that remain. If all batches together leave the fewest, the reversals are one group,
and those homes are its outside. The usual rule for a split then protects every subset. Above eight batches, the old grouping applies.

**Test.** `SubtractionTest.homesTakeBackOverlappingBatches`.
