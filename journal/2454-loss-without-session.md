# 2454: An extra charge without a session was not made up

Found by a model tester.

- **Symptom:** A power cut interrupted the Saturday `charge_now` of a weekday car. The rest started only at midnight.
- **Cause:** Losses were reported only while the car had a session by the end of tomorrow.
- **Fix:** Without a session, the charger driver counts losses from the start of the immediate charge.
- **Test:** `ChargerEventsTest.anExtraChargeMakesUpAllOfItsLosses`, which failed without the fix.
- **Cost:** Not measured; the poll compares the history also on days without a session.
