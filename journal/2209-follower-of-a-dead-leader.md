# K48: a restart beside a dead replica sometimes took much longer

**Found by** `SecondFailureIT`, twice with 19 s against its 15. Load was the guess.

**Cause.** Restarting each of 3 running voters of 4 in a loop showed a long tail, only after the leader's kill. Recovery did not fence while a voter named a leader that had not answered.
Ratis restarts a follower's timer for each pre-vote that it grants, so one survivor's pre-votes kept the other naming the dead leader.

**Fix.** Recovery waits only if the voters that may follow that leader are a quorum.

| in one JVM, on 4 loaded cores | restarts | median | slowest four |
| --- | --- | --- | --- |
| Before | 92 | 3.6 s | 6.9, 7.8, 8.8, 9.2 s |
| After | 105 | 3.4 s | 3.7, 3.7, 3.8, 4.2 s |

These exclude the start of a JVM, and the load was lower in part of the second run. We did not see 19 s again, so there may be another cause.

**Test.** `RecoveryScopeTest`. **Cost:** none measured.
