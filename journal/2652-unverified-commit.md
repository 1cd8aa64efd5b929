# 2652: A follower of a new ledger never caught up

**Found by** two timeouts in loaded CI runs, of `RatisLogTest.silentlyPartitionedLeader*` and of `DemotionTest`'s set-up. In both, one replica of a new ledger served no read for 100 s, and nothing was logged.

**Cause.** A follower commits up to a request's previous entry plus its entries. Ratis 3.3.1 takes a missing previous entry for index 0 instead of -1, and a heartbeat has none while a batch is in transit.

1. The first leader writes entry 0 in term 1, and loses its term before it has sent it.
2. The next leader commits its own entry 0. Its heartbeat overtakes its first batch, and the former leader commits the entry of term 1.
3. That replica refuses entry 0 as committed, and entry 1 as not following its own. It stays a healthy-looking follower until it restarts.

Its first read succeeds, because that needs only index 0. So `RatisLogTest` hung at its last read, long after the cause. The CI runs kept no Raft state; this cause fits all that they did keep.
By the same error, a batch from index 0 committed the follower's next entry unverified, which may be a command of another leader.

| attempt | result |
| --- | --- |
| Partitions and demotions, with delays of up to 3 s at random log calls | No hang in 297 cycles. The guess that the partition was the cause was wrong |
| Restart the leader's appenders, as Ratis does after an exception | The ledger commits. We had misread a cache of the followers, which in fact is never used |
| Partition the first leader as soon as it is elected | 2 of 45 starts hung with these symptoms, and with entry 0 of term 1 committed |
| The same with the fix | None in 213 |

**Fix.** `CommitIndexInterceptor` lowers the commit index of such a request to its last entry.

**Tests.** `FollowerAcknowledgmentTest.heartbeatDoesNotCommitTheFirstEntryOfAnEarlierLeader` and `firstBatchDoesNotCommitTheEntryAfterIt` failed before.
`DemotionTest.stalledPromotionStartsAgainInALaterTerm` covers the restart of a promotion. Any wait of `TestCluster` that times out now reports each replica's role, terms and indexes, and prints the threads.

**Cost.** One shallow copy of each request without a previous entry.
