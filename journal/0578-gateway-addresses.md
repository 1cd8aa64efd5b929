# E9: the steps for a replica's new address omitted the gateways

**Found by** a model tester of the operator's tools. After the documented steps, a standalone gateway responded 503 whenever the moved replica led.

**Cause.** `gateway.json` lists the replicas too, and the procedure did not name it.

**Fix.** The first step changes it and restarts the gateways, before the moved replica can lead. Distributing addresses through the ledger would be a new feature.
The tester's script follows the old steps and so still fails; its control follows the new ones.

**Test.** `ServiceUnitIT.gatewayReachesAMovedReplicaOnceTheDocumentedFilesAreChanged`. **Cost:** none.
