# 0519: A home that is cut off cannot know the last round (B11)

**Found.** Journal [0341](0341-committed-tokens-in-polls.md), and again a model tester who checked clients' histories. If all replicas die in the first seconds of a search and stay
down, homes follow an earlier round than the last committed one, with a peak 10-56% higher.

**No fix exists.** Take two executions in which all replicas fail, in one just before the sync that gives round N a quorum and in the other just after, before that replica sends anything.
If "committed" meant visible to a query instead, the second execution would fail after that query, and lose the messages to one home: no step may wait for that home.
Every home receives the same messages in both, so it has the same instruction in both. Following N breaks the first, because a home never follows an uncommitted round.
Following N - 1 is this bug in the second. A further message before the commit only moves the instant, as for the two generals. Withdrawing N after
the restart would lose a committed round.

The size of the gap could shrink, if each commit were sent to all homes at once instead of with the next poll. That adds a message per home and round, and was not built.

**Test.** `HostHistoryTest.homesFollowTheLastCommittedRoundIfAllReplicasFail` is expected to fail.
