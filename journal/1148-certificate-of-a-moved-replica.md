# A replica at a new address kept the certificate of the old one

**Found by** a model tester of the operator's tools. After the documented steps, clients that verify names, such as `curl`, failed at that replica.

**Cause.** The steps omitted `enroll renew`, which issues the certificate for the configured address.

**Fix.** The steps have it.

**Tests.** `MovedReplicaIT` follows them with three replicas, an empty disk and a gateway, until the moved replica leads. A review had found that the test of E9 had only one replica.
The same review found that no test of A5 compared the selections with the total. Two cases of `RosterChangeTest` now do, after a replaced device and after a batch under a freeze; each fails under a mutation of the ledger's rule.
