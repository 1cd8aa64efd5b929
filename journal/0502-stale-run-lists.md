# 0502: A run list deletes nothing (B2)

**Found.** A model tester who checked clients' histories. After a restart of all replicas, final instructions changed.

**Cause.** A host deleted every stored run that a run list omitted, and a replaying leader sent old lists.

**Fix.** `KnownRounds.withRound` no longer reads the list. It drops only the older runs of a final round that fixes no slot. [0503](0503-lost-runs.md)
removes lost runs.

**Test.** `HostHistoryTest.aStaleRunListDeletesNoRun`.
