# 2607: A stop that arrived late lost its timestamp

Found by a model tester.

- **Symptom:** An hour's absence counted as a replug, and the car got 0 kWh, if the queued stop came on a second connection or behind 6 minutes of meter values.
- **Cause:** A timestamp was trusted only in a connection's first 5 minutes, and only within the last silence.
- **Fix:** Without a boot, any other stop is dated by its distance from its start's timestamp. That only makes it earlier, so it plans more energy, and a constant error of the charger's clock cancels. Trusting every old timestamp was rejected: a charger whose clock is an hour behind would repeat the last hour after each stop.
- **Test:** `ChargerEventsTest.aStopThatArrivesLateKeepsItsTime`, which failed without the fix. `ChargerModel` can drop its link before the queue.
- **Cost:** A late start still counts from its arrival, so what the car drew until then is planned again.
