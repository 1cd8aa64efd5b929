# R1: one replaced disk emptied a ledger that had grown from one replica

**Found by** a model tester. Replica 0 started first, with an old disk or with an empty one and the saved `init` output. Replica 1 overwrote its intact log, and a final run got 404.

**Cause.** Replica 0 took itself for the only voter and led. Warm recovery copied any leader's log.

**Fix.** Journal 2200. The file `voters` in the configuration directory also stops an old data directory that starts alone (K27), unless the configuration is old or read-only.

**Test.** `MembershipTest.formerOnlyReplica*` and `logIsArchivedIfTheMajorityLacksItsCommits`, `ReplicaHistoryTest`, `ChangedReplicasIT`. **Cost:** see 2200.
