# R2: a backup from the time of one replica started a second ledger

**Found by** a model tester. Restored at one of three replicas, it accepted a revoked credential, or voted and answered no query.

**Cause.** Recovery ignored replicas that the backup did not name. Both ledgers had one Raft group, so their entries mixed.

**Fix.** Journal 2200. The same rule returns a restored replica whose backup names removed or demoted voters.

**Test.** `MembershipTest.backupOfTheFormerOnlyReplicaYieldsToRunningVoters` and `restoreWithOtherReplicasRunsBesideTheEarlierVoters`, `ReplicaHistoryTest`. **Cost:** see 2200.
