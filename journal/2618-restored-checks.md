# 2618: Checks of journal 2170 that are strict again

| Check | Now |
| --- | --- |
| `StoredDeployment` | `remaining_kwh` is the recorded one, less what the recorded dispatches deliver until the request. All dispatches are exact, unless a round after round 0 has selected another candidate; then those of the current session are exact, and the later ones keep their energy. No waiting home's dispatches differed |
| `ChargerEventsTest` | The row `PowerLoss` expects the stated 9 kWh, and an arrival the described 22.2 |
| `DevicesTest`, second night | See 2609. d1a85489 had no such test |
| `InstructionTest` | The original 20 iterations are back for 240 hosts. With 4 hosts, that search now stops before a poll has round 1, and has no round 2. A new test covers a stopped search for both sizes, and requires its last round |

Not restored (K69): the simulator's seeds of rare faults, whose generator is gone, and offline requests, late runs and wrong clocks in `HomeHistoryTest`.
