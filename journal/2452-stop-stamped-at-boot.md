# 2452: A power cut was made up only after the reason PowerLoss

Found by a model tester.

- **Symptom:** After a power cut the charger stopped its transaction with `Reboot` or `Other`, stamped at boot. The car got 0 of 20 kWh, without a shortfall.
- **Cause:** Only the timestamp of a `PowerLoss` stop was distrusted.
- **Fix:** After a boot, a transaction ends at the start of the silence if the reason is `Reboot` or the timestamp is not older than the connection.
- **Test:** `ChargerEventsTest.aStopThatIsStampedAtBootDatesFromTheSilence`, which failed without the fix.
- **Cost:** A reboot during a network outage can plan the energy of the outage twice.
