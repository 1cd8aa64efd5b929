# 2239: A full disk discarded the backup

- **Found by** a model tester.
- **Showed as** the default plan instead of the final selection after a restart with a full disk.
- **Cause:** the restore wrote a plan version before the record, and that write failed.
- **Fix:** if the disk has the backup's plans and requests, the record alone is restored, in memory.
- **Test:** `HomeStateExchangeTest.aFullDiskFollowsTheSelectionOfItsBackup`.
- **Cost:** none.
