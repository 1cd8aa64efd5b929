# B2, the leader's part: a replaying leader announced old states

**Found by** a model tester of clients' histories. After a restart of all replicas, hosts deleted stored runs.

**Cause.** A replica wins the election before it has replayed its log. `RatisLog.isLeader` was true from then on, so `LedgerNode` announced the run list of
whichever entry it had reached. The finalizer, the schedule and the erasure acted on the same old state.

**Fix.** `isLeader` is Ratis's `isLeaderReady`, which holds once the first entry of the leader's term is applied. All callers share it.

**Test.** `RatisLogTest.electedReplicaDoesNotLeadUntilItHasReplayedTheLog`. **Cost:** a new leader acts one commit later; not timed.
