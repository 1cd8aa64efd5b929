# R5: a replica that was added after `restore --replicas 0` never voted

**Found by** a model tester.

**Cause.** The backup had no list of replicas, so the next number was 1. The survivor's configuration gave that number another address.

**Fix.** Configured numbers count as used. Numbers from after the backup are still assigned again, so the ledger's address now replaces one that a caller or an old disk has named.

**Test.** `ReplicaSetTest.numbersThatARestoreDropsAreNotReused`. **Cost:** none.
