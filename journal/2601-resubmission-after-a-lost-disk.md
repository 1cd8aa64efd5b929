# 2601: The same plans, sent again after a lost disk, moved a frozen charge

A model tester's lead (journal 2169).

- **Symptom:** A waiting home followed its third candidate, with a charge at 05:00 that a run had frozen. After a lost disk and the same submission, the charge was at 18:00.
- **Cause:** A backup has one candidate, so the record had the index 0. The repeated submission takes the backup's number, and the record then named its first candidate.
- **Fix:** The record has the index in the whole submission. `ServedPlan.findFollowedIndex` maps it for a backup.
- **Test:** `DeviceRestoreTest.aResubmissionAfterALostDiskKeepsTheFollowedCandidate`, which failed without the fix. It needed the freeze: without one, the rule chose the right candidate again.
- **Cost:** None.
