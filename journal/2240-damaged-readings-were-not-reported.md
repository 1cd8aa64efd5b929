# 2240: Damaged readings were not reported

- **Found by** a model tester.
- **Showed as** `/health` `ok` while a damaged readings file was ignored and then overwritten.
- **Cause:** only the plan and device stores reported damage.
- **Fix:** damaged readings, rounds and records count too, from their first read. Readings count until the whole day is sent again or the host restarts.
- **Test:** `MeterRoutesTest.damagedReadingsDegradeTheHealthUntilTheWholeDayIsSentAgain`.
- **Cost:** none.
