# 1183: A batch that cancels a committed night load can be missed (open)

**Found by** a model tester of the core. 100 homes added a night load, moved a device, and then cancelled the night load. No amendment counted the last revision. The simulator shows it on 2 of 5 dates.

**Cause.** Most offers undo a committed lookahead, and a few do not. `min_movers` homes must then stay out, and `BatchRule.fillOutside` picks them without regard to `KEEPS_DAY` or to how `JointReversal` divides the rest. The rule refuses that
choice, although it permits another. No fix was built.

**Test.** `RevisedBatchRuleTest.selectsMostHomesThatCancelACommittedNightLoad`, an expected failure.
