# 2381: A charge that the charger never allowed counted as delivered

Found by a model tester (O1).

- **Symptom:** After a plan moved while the charger was offline, a power failure or an unseen arrival, the charger got 0 W until the departure, without a shortfall.
- **Cause:** The instruction was taken for the delivery.
- **Fix:** The driver reports what the stored profile and the transactions did not allow (journal 2380).
- **Test:** `ChargerFaultsTest`, `ChargerHistoryTest`, `DeviceNightIT`.
- **Cost:** After a power failure up to 18 minutes of charging are planned twice, and more if the host was down before it.
