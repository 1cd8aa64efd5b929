# R3: a replica that was demoted across a snapshot never voted again

**Found by** a model tester, with a pause of a minute. Nothing warned.

**Cause.** Ratis assumes that a new voter's log is empty, and offers a snapshot if entry 0 is purged. The replica needed none and declined, which told the leader no index. The offer repeated forever, and blocked every other change of the voters.

**Fix.** The replica answers with its committed and synced index. Sending the snapshot would also work, but can cost gigabytes.
A promotion that blocks a removal or a demotion for 10 s is cancelled by an election, and any other after 70 s, doubled each time. A follower without a vote has a warning.

**A wrong guess.** We also answered with the index if the leader's log started right after it. A random campaign on real processes hung there: the leader cannot name the previous entry, so the replica refuses the append.
That is the usual position of a paused leader, since each term starts a segment. It now downloads the snapshot.

One promotion of a starved test cluster hung for a cause that we could not reproduce. The second timeout is meant for that, and has no test.

**Test.** `DemotionTest`: both purges, and `replicaThatCannotCatchUpDoesNotBlockARemoval`. **Cost:** one election per cancelled promotion.
