# 2450: A stop after the departure blocked the next start

Found by a model tester.

- **Symptom:** A charger sent `Available` and then a local stop. The next plug-in got no remote start, and 0 of 20 kWh. A regression of 2380.
- **Cause:** Only the departure cleared the local stop, which was recorded after it.
- **Fix:** The arrival clears it too.
- **Test:** `ChargerEventsTest.aStopAfterTheDepartureDoesNotBlockTheNextStart`, which failed without the fix.
- **Cost:** None known.
