# The `waiting` warning advised a repeat that cannot help

**Found by** two model testers. A run after a restore leaves `min_movers` homes out (journal 0730). The warning said to repeat the day if that many wait, and each repeat left them out again.

**Cause.** The advice knew only the number of waiting homes.

**Fix.** The ledger's record of released offers shows those homes: they share a group with the unknown offer. The warning names their number, and advises a repeat only for the others. The reason in the list of homes names a restore too.

**Limit.** That record is deleted with the selections, after which the warning has its general text.

**Test.** `OperatorRoutesTest.advisesNoRepeatForHomesThatAreLeftOutAfterARestore`, which failed before. **Cost:** none.
