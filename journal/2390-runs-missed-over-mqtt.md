# 2390: A device on MQTT lost a run while the host was down

Found by a model tester as a lead (O1).

- **Symptom:** A run that began while the host or the broker was down was never switched on, and counted as delivered.
- **Cause:** The instruction was taken for the delivery.
- **Fix:** The host stores the time of its last published switch. When it publishes again, runs that began in between are undelivered. A run that was already on still counts, because repeating it would run an appliance twice.
- **Test:** `MissedRunsTest`.
- **Cost:** One write per switch. A device that follows the schedule by itself, or an old disk, can get a run twice. A start that is published into a dead connection is still lost.
