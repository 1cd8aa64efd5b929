# 2236: A date without a result had no backup (H8, K1, K4)

- **Found by** a model tester.
- **Showed as** a second charge and lost events after a lost disk, and no devices while the operator held no runs.
- **Cause:** backups belonged to runs.
- **Fix:** see [2230](2230-backups-without-runs.md). An opt-out without plans is backed up too.
- **Test:** `DevicesTest.aNewDiskRepeatsNoChargeOfADateWithoutAResult`, `HomeStateExchangeTest`, `HomeHistoryTest.aDiskMayBeLostOnADateWithoutAResult`.
- **Cost:** the operator sees the times of submissions and events before a run too.
