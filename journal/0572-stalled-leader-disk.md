# A8: a stalled disk at the leader stopped the ledger

**Found by** a model tester of the ledger, who delayed the leader's fsync. Both healthy replicas responded 503 until after the cutoff.

**Cause.** Ratis commits nothing beyond the leader's own flush index, and its heartbeats go on.

**Fix.** `FlushWatchdog` notes an index that a majority of the other replicas has synced. If the leader's disk has not reached it after 3 s, the request
timeout, the leader steps down and pauses its elections until the disk has caught up.

Halting the process was rejected without being built. A stall of shared storage would halt every replica, and a halt while another replica is down turns a short stall into a
blocked recovery. Stepping down only when a majority is faster cannot lose a quorum, and needs no slack against a crash loop.

**Limit.** `finalized_at` is the time at which the leader appended the entry. If a majority of the disks stalls, the entry commits later than that.

**Test.** `LeaderFaultTest.majorityCommitsWhileTheLeadersDiskIsStalled`. **Cost:** a stall costs 3 s and an election by design; not timed separately.
