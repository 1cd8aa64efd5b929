# 2455: An extra charge made up only its first loss

Found by a model tester.

- **Symptom:** After a 10 s suspension and a power cut, the car got 3.7 of 20 kWh, without a shortfall.
- **Cause:** The first range restarted the immediate charge, which the second range then did not intersect.
- **Fix:** The power of an immediate charge is constant, so its losses are logged as one range of their total duration.
- **Test:** `ChargerEventsTest.anExtraChargeMakesUpAllOfItsLosses`, which failed without the fix.
- **Cost:** The logged range has the lost energy, but not its exact times.
