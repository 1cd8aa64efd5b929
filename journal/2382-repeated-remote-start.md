# 2382: A waiting car was started only once

Found by a model tester (O2).

- **Symptom:** A charger in `Finishing`, or one that had rejected a start, never charged.
- **Cause:** A start was sent once, and only for `Preparing`.
- **Fix:** It is repeated while the car lacks a transaction. A charger that stops at 0 A is started when the charge begins. A user's stop holds.
- **Test:** `ChargerFaultsTest`, `DeviceNightIT`.
- **Cost:** A start waits for a second without messages.
