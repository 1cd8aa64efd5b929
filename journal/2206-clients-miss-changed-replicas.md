# R6, R7, E9: gateways and hosts missed changes of the replicas

**Found by** model testers. A gateway stayed at 503 while a replica led that was added (R6) or moved (E9) during its stop. A host refused replicas that were added again at the same addresses (R7).

**Cause.** Only the leader announced the list, and it has none until the first `replica add`. A client required the certificate of the number that it had dialed.

**Fix.** A gateway without a leader asks any replica every 2 s. While the ledger has no list, it alternates between its own addresses and that replica's, since either may be right. Clients accept any replica's certificate at a replica's address.

**Test.** `ChangedReplicasIT.gatewayFindsALeaderWhoseAddressItLacks`, `TransportTest.hostAcceptsALaterReplicaAtTheAddressOfAReplica`. **Cost:** one query per 2 s and gateway without a leader.
