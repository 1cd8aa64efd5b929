# A follower behind a slow link never caught up

**Found by** a model tester of the operator's tools. A follower behind 4 Mbit/s missed 8 MB of entries and was still unhealthy 75 s later. When the quorum needed it, the ledger stopped.

**Cause.** One thread of the leader sends a follower both entries and heartbeats. It blocks while a 4 MB batch waits behind another, which took 8 s here. Without heartbeat replies,
`ConnectionWatchdog` reset the connection after 3 s, or the leader stepped down for lack of a majority. Either discarded the batch, and the transfer began again.

**Fix.** One batch is outstanding per follower, so the thread does not block and heartbeats go on. Ratis stops counting a batch after its request timeout, which is now 60 s instead of 3 s.
By calculation, links below 0.6 Mbit/s still have the old behavior.

| option | verdict, from reading Ratis's appender and settings |
| --- | --- |
| A longer timeout in the watchdog | The leader still steps down if that follower is its only one |
| Smaller batches | The same limit bounds an entry, and stored logs have entries of 1 MiB, which outlast the election timeout on this link |

**Test.** `RatisLogTest.followerBehindASlowLinkCatchesUpWhileTheQuorumNeedsIt`.

**Cost.** A command that arrives during a batch waits for its reply, so up to one more round trip between replicas. That was not measured on a delayed link.
Commands of 10 KB per second, with three replicas in one JVM on loopback, in four alternating runs of 3 s on a busy shared machine:

| outstanding batches | 1 writer | 8 writers |
| --- | --- | --- |
| 8, before | 310, 671, 523, 546 | 1,567, 2,449, 1,716, 2,145 |
| 1 | 369, 484, 399, 458 | 2,844, 2,764, 2,631, 2,961 |
