# Reads without a write

**Problem.** Each batch of reads committed a barrier entry, so a slow disk at the leader failed queries at every replica.

| option | verdict |
| --- | --- |
| Ratis's read index | Not linearizable in 3.3.1. It skips the heartbeats if the same index was confirmed before, so a paused leader that resumes serves a stale read |
| A lease | Depends on clocks, which a suspended machine breaks |
| The same protocol over our own calls | Chosen. `ReadIndexServer` |

The leader notes its commit index and counts the voters whose term, asked after the read began, is not higher than its own. A later leader needs a quorum with a higher term, so none had committed anything.
Only recovered replicas of the same restore answer. The reader's request counts as its answer, so with 3 voters a follower's read takes one round trip.

The index skips Ratis's own commit-index entries at the end, because followers learn that those are committed only with the next heartbeat, 250 ms later.

`/health` still commits an entry. Otherwise it would respond 200 while a majority of the disks is stalled.

**Tests.** `LeaderFaultTest.readsNeedNoDiskButTheWriteBarrierDoes`; the stale reads after a pause or a partition in `ProcessFaultTest` and `RatisLogTest` are unchanged. The latency was not measured separately.
