# 0005: Close on a fraction, and replace only silent roles

**Problem.** With 1% of agents slow, about one relay group in five and two teams in a 78-cohort tree have a straggler in
any iteration. Something must decide when to stop waiting, from loopback to home links, without tuning.

**Latency estimate.** A local estimate per step fails twice: a collector has only two holders to learn from, and a
parent's samples are mostly its children's timeouts. So each relay reports how long it idled after 85% of its replies,
the collector subtracts that, and the root takes the median cohort. All timeouts are multiples of that one number.

**Failure 1: every miss was a failure.** The first version replaced a role after one miss and 100 ms. On an overloaded
machine (40,000 agents, 16 hosts, load average 65) late holders were replaced by cold ones, whose 1,024 key agreements
made more holders late. It never recovered: 5-11 of 78 teams failed in every iteration, 16% of the cohorts stayed cold
and 35,000 members replied. Now a late reply counts as a sign of life, a role must miss two requests and 150 ms, and
near misses stretch the timeouts. The next run (load average 28) had no failed team and 40,000 replies.

**Failure 2: stacked timeouts.** Each level's timeout must exceed the one below it, and under the standard faults some
level always ran into its own. Iterations took 4-9 times the latency instead of 1.4 times. Now a step also closes a
short grace period after 75% of its replies.

Milliseconds to a 1% gap under the standard faults: `mixed`, seed 7, 16 hosts on 32 idle cores, alternating runs.

| closing | runs |
| --- | --- |
| on timeouts | 3778, 3781, 4128, 5752, 6098, 6471 |
| **on a fraction, with grace** | 1368, 1501, 1729, 2134, 2304, 2891 |

That commit also changed the choice of replacement teams; 0008 has the fraction by itself. Without faults both took
0.7-0.8 s. The fraction loses up to a fifth of the members, and a certificate covers only those that replied, so only the
first 16 iterations use it.

**Failure 3: blind replacement.** With one of four hosts dead, three of four teams contain a dead agent, and finding a
live one by trial took two long join iterations per attempt and level: 873 of 1,500 homes had joined after 10 s. Role
holders are also members of other cohorts, so the root already knows who is answering, and now picks such a team.
