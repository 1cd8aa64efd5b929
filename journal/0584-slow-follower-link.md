# A follower behind a slow link never caught up

**Found by** a model tester of the operator's tools. A follower behind 4 Mbit/s missed 8 MB of entries and was still unhealthy 75 s later. When the quorum needed it, the ledger stopped.

**Cause.** One thread of the leader sends a follower both entries and heartbeats. It blocks while a 4 MB batch waits behind another, which took 8 s here. Without heartbeat replies,
`ConnectionWatchdog` reset the connection after 3 s, or the leader stepped down for lack of a majority. Either discarded the batch, and the transfer began again.

**Fix.** One batch is outstanding per follower, so the thread does not block and heartbeats go on. Ratis stops counting a batch after its request timeout, which is now 60 s instead of 3 s.
A link on which a batch takes longer than that, by calculation one below about 1 Mbit/s, still has the old behavior.

That alone passed the cluster test, but the tester's script still failed at 2 and 4 Mbit/s. Ratis's log showed why: after a reset, a heartbeat's report of missing entries arrived when a batch had
just left. The leader then queued a second batch and blocked again. `HeartbeatReplyInterceptor` withholds such a report until heartbeats have shown for 500 ms that no batch is in transit.
With both changes, the follower caught up in 41 s at 4 Mbit/s and 75 s at 2 Mbit/s, in one run each. 19-21 MB crossed the link for 8 MB of entries; the excess was not traced.

| option | verdict, from reading Ratis's appender and settings |
| --- | --- |
| A longer timeout in the watchdog | The leader still steps down if that follower is its only one |
| Smaller batches | The same limit bounds an entry, and stored logs have entries of 1 MiB, which outlast the election timeout on this link |

**Test.** `RatisLogTest.followerBehindASlowLinkCatchesUpWhileTheQuorumNeedsIt` and `HeartbeatReplyInterceptorTest`. Only the tester's script, which needs `tc`, shows the second cause on real connections.

**Cost.** An idle leader resends lost entries 500 ms later. A command that arrives during a batch waits for its reply, so up to one more round trip between replicas. That was not measured on a delayed link.
Commands of 10 KB per second, with three replicas in one JVM on loopback, in four alternating runs of 3 s on a busy shared machine:

| outstanding batches | 1 writer | 8 writers |
| --- | --- | --- |
| 8, before | 310, 671, 523, 546 | 1,567, 2,449, 1,716, 2,145 |
| 1 | 369, 484, 399, 458 | 2,844, 2,764, 2,631, 2,961 |
