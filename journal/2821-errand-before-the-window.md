# 2821: After an errand, a stated session waited for the described window

- **Found by** a model tester.
- **Showed as** 48.1 of 60 kWh, after almost 5 idle hours.
- **Cause:** the restarted session took the window's start, unless the stated departure was strictly earlier than the window's end.
- **Fix:** it takes the earlier start.
- **Test:** `ChargerEventsTest.anErrandBeforeTheWindow...`. **Cost:** none.
