# 2704: The last round waited for the backups

**Found by** a model tester: of 200,000 homes, 1,487 lacked the final round 29 s after the final entry.

**Cause, by reading.** A gateway fetches its homes' last round in batches of 4,096, each behind a read barrier. The homes of the first batches at once send their backups, 400 MB in all.
A barrier waits until its replica has applied all of those that are committed, including the compaction of a shard. After 4.2 s the gateway gives up and each home asks by itself, with 8.4 s per replica that does not answer.
Two slow replicas thus cost 21 s, which fits what was seen.

**Fix.** The tokens of a closed run cannot change. If the leader has listed a run as closed, and the replica has applied that close, it answers at once. The final entry reaches the home in the run list, as before.
A selection that a user asks for still takes a barrier.

**Test.** `GroupedQueryTest.onlyTheLastRoundOfAClosedRunNeedsNoReadBarrier`.

**Not shown.** That run has not been repeated, so other causes may remain: a full connection from a gateway to a replica, or a lost run list, which a home notices only at its next probe, after 10 s at that size.
