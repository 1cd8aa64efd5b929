# 2605: Stated energy after an unseen departure

A model tester found both: a return that was reported over 5 minutes after the departure discarded the stated 40 kWh, and an earlier stay's 2 kWh applied to a later one.

- **Cause:** The events since the *first* missed departure applied again, for 5 minutes, and only in the same process.
- **Fix:** The events since the last departure before a long absence apply again. If the charger has stamped that departure, they do so until their session ends. The charger's record stores this range.
- **Test:** `ChargerEventsTest.aSlowlyReplayedQueueKeepsTheStatedEnergy` and `aStatedEnergyEndsWithItsUnseenStay`, which failed without the fix. The former had expected the loss after two hours; it still does for a `Local` stop, after which the car may have stayed.
- **Cost:** Two fields in the record.
