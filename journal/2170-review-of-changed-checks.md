# Review of the checks that changed since d1a85489

Model testers who had not written the changes read them. These checks are weaker than before; the others that they read are as strict or stricter.

| Check | What it no longer covers |
| --- | --- |
| `StoredDeployment` | `remaining_kwh`, and the open date's dispatches once a round after round 0 has moved the home |
| `WaitingChecker` | Liveness for homes with more than k/2 counted plans, which small simulations with k of 1-4 reach early. Either status passes if a home's candidates disagree in frozen slots, or equal its standard profile there |
| `PrivacyAudit` | Nonce reuse and lengths of uploads that belong to no run |
| `InstructionTest` | A search that has stopped before the ledger goes down |
| `SeenHistoryTest` | Spurious restart markers |
| `ConditionChecker` | The tokens of polls for moves, against the true plans |
| `DeliveryRoutesTest` | The delivery of a conditional first run, which only a converted ledger can have |
| `RestoreTest.oldDiskBesideAnEmptyDiskBlocksRecoveryAndStaleBackups` | The restored replica's origin in the message |
| `RunHistoryTest` | The backups of a result that a restore has hidden; that test has no successor |
| `DemotionTest.remainingReplicasRestartInTurnBeforeTheTimeout` | Replicas behind a proxy, which accepts connections while they are stopped |
| `ChargerEventsTest` | The row `PowerLoss` does not tell made-up energy from a new arrival |
| `DevicesTest.aNewDepartureOnTheSecondNightIsAnArrival` | It allows a repeated charge |

Not yet reviewed: the set-up of `AmendmentRoutesTest.amendsAgainForWaitingHomesOnceOneHasRevisedOrReconnected` now commits a round. `MissedRunsTest.onlyARunWhoseStartWasNotPublishedIsMadeUp` no longer signals a disconnection, since any minute without a publication is a gap.
