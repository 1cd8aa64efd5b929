# 2606: Five losses at a charger counted as delivered

Model testers' leads and finds. Each test failed without its fix.

| Symptom | Cause | Fix | Test in `ChargerEventsTest` |
| --- | --- | --- | --- |
| A curtailed charge was complete after a restart | The flag was in memory | It is in the record | `aCurtailmentOutlastsARestart` |
| The oldest of 65 losses was delivered | The log dropped it | It closes the shortest gap, whose energy is planned twice | `moreLossesThanTheLogKeepsAreAllMadeUp` |
| A queued `Faulted` cost nothing | Queued statuses gave only the presence | A fault suspends the transaction, from its timestamp or the start of the silence | `aQueuedFaultIsMadeUp` |
| A stop with the id -1, or another system's even id, was ignored | Only odd ids were the driven connector's | An id that the host has not issued counts, unless the charger has named another connector | `aStopWithAnUnknownIdConcernsTheOnlyConnector` |
| A blocked extra charge shrank by a minute with each report | It restarts in the next minute, and the report ended now | The report includes the rest of the minute | `ChargerFaultsTest.aBlockedExtraChargeKeepsItsEnergy` |
