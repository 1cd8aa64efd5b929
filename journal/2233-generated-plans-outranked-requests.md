# 2233: Generated plans outranked requests (H2, M12)

- **Found by** a model tester.
- **Showed as** generated plans in place of submitted ones on an old or empty disk, and an opt-out of `DELETE plans` that any event ended.
- **Cause:** generated plans took a request number, and an empty disk got its devices before today's backup.
- **Fix:** they keep the number and the opt-out of the latest request. At a restore they yield to the backup and are generated again, and submitted plans win in either direction. A home's backups are restored in one step.
- **Test:** `GeneratedPlansTest`, `BackupHistoryTest`. The latter also found that a withdrawal of restored plans on an old disk was lost.
- **Cost:** none measured.

A later run of 100 seeds lost a withdrawal in three: an old disk still had a persistent opt-out, which the backup then ended. The withdrawal now outlasts it (`aWithdrawalOnAnOldDiskOutlastsItsEndedOptOut`).
