# 2453: A slowly replayed queue discarded the stated energy

Found by a model tester.

- **Symptom:** A charger replayed a departure and an arrival 4 s apart. The stated 40 kWh by 05:00 became the described 20 kWh by 07:00.
- **Cause:** The events after a missed departure applied again only if the arrival was in the same poll.
- **Fix:** They apply again if the arrival follows within the 5 minutes in which a message may be queued. A later arrival may begin another stay.
- **Test:** `ChargerEventsTest.aSlowlyReplayedQueueKeepsTheStatedEnergy`, which failed without the fix.
- **Cost:** The missed departure is kept in memory, so a host restart between the two messages still discards the values.
