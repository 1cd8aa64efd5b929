# 2451: An absence counted from its late report

Found by a model tester.

- **Symptom:** A car was away for 52 minutes, the first 25 with its charger offline. It resumed its session and got 0 kWh. A regression of 2380.
- **Cause:** The log counts the absence from the report, and the long absence that the tracker saw at the return was ignored.
- **Fix:** Such a return first logs a missed departure, unless the member has already stated the arrival.
- **Test:** `ChargerEventsTest.anAbsenceCountsFromTheQueuedStop`, which failed without the fix.
- **Cost:** One more log entry for such a return.
