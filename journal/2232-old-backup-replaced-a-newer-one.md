# 2232: An old backup replaced a newer one (H1)

- **Found by** a model tester.
- **Showed as** lost opt-outs after a paused follower had resumed and the homes had lost their disks.
- **Cause:** `StoreBackups` had no order, nor had `StoreFloor`.
- **Fix:** both have numbers, and the highest wins. See [2230](2230-backups-without-runs.md).
- **Test:** `BackupCatalogTest`, `RoundSynchronizerTest.noHistoryLosesARequestThatHasReachedTheLedger`.
- **Cost:** see 2230.
