# Partial reports, and the second campaign

**Problem.** Each collector waited for 75% of its children, and the root for 75% of its own. A subtree with two slow
cohorts was late as a whole, and the root dropped up to three subtrees of six cohorts in every iteration. Their failure
reports were dropped with them, so dead teams stayed in charge.

| option | verdict |
| --- | --- |
| Longer grace periods | Slower, with little gain (0067) |
| A flat tree | Simulated: 69-90% attendance in 130-250 ms. The root would send about 150 KB per iteration, and more with each cohort |
| Absolute deadlines from measured quantiles | Not built. Some step always runs into its deadline, so an iteration lasts the sum of all tails |
| The root tells late children to close | Not built. It adds a round trip, and the root still cannot see progress |
| Relays on the hosts of their members | Not built. It saves packets only with many agents per host, and would flatter stand-ins |
| **Collectors report in parts; the root counts cohorts** | Chosen |

A pool is now named by its lowest cohort, because one child can forward several.

| real, standard faults | attendance in early iterations | iteration |
| --- | --- | --- |
| Before: 1,000 machines | 60-75% | 140-190 ms |
| Before: 96 hosts, 7,680 agents, one run | 66-95%, a subtree lost in 4 of 16 | 102-236 ms |
| After: the same | 88-97% once the killed child is replaced | 110-248 ms |
| After: 276 hosts, 40,000 agents | 83-94% after a takeover's first two | 240-345 ms |

## Smaller changes

Simulated rows have 4 seeds on 1,000 small machines, and give the mean iteration and replies.

| change | gain by itself |
| --- | --- |
| The first three teams connect to their parents' and to the root candidates ahead | 152 to 131 ms; 28,500 to 29,600 |
| A replacement gets 800 ms to connect | 137 to 131 ms; 29,200 to 29,600, within noise. Kept because real links can take longer than the model's 300 ms |
| Grace periods | From 163 ms and 32,500 to 116 ms and 28,400, with no clear effect on the time to 1%. Short ones were chosen, as the real tail is lighter |
| Tokens named by checksum, 8 tables cached | The root's refill fell from 683 KB to none without faults, and to 53 KB with them |
| Heartbeats carry the teams; a running join is no missed move | On 276 hosts, a new root had replaced 9-24 teams at once, and up to 14 more around a join. Not measured by itself |
| The first join attempts wait 250 ms, not 2 s | On 96 hosts, the first batch came 1.1 s after the first poll instead of 4.7 s |
| A new layout starts with healthy teams | 13 to 8 liveness failures in 12,000 random seeds; barely above noise |

A review found that a collector without half of its subtree never reported, that one lost request replaced a healthy
team, and that subtree feedback no longer closed early at fanout 4. All three were fixed before the campaign.

## 560 machines

The remaining machine time allowed 560 machines, since starting 1,000 would have used most of it. Each host therefore had
72 agents instead of 40. The [figures](0153-figures-of-0.1.0.md#many-machines) include the startup schedule of 0013, which
by itself cut the iterations under faults from 13.4 to 7.5 in the search model.

The cohort latency is about 0.5 ms per agent on a host: 38 ms at 80 agents, 82 ms at 145. The tunnel takes almost half
of that CPU time.

What broke:

- After the partition healed, nine machines lacked links for over a minute. One could not be reached by the client, so
  the benchmark aborted and the checker's sweep was incomplete.
- A second sweep found the ledger unavailable: the deferred backups of 26 runs had become due (0066).
- The partition took 6 s to reach all machines, so it began before round 0. The power loss then hit the start itself.

## The cost on one machine

All changes since 1de8124, alternating with it on an idle 32-core machine: 16 hosts, six workloads of seed 41, five
standard-fault runs each, 12 s to optimize.

| | 1de8124 | 1042874 |
| --- | --- | --- |
| Time to 1%: median, p95, maximum, s | 1.27, 1.79, 2.14 | 1.28, 1.61, 1.92 |
| Iterations to 1%: the same | 8, 15, 19 | 7, 8, 12 |
| Time to 1% on `inflexible`, median, s | 1.17 | 1.36 |
| Median final gap on `mixed`, `inflexible`, `flexible`, `heavy_tail`, `duplicates`, % | 0.15, 0.01, 0.18, 0.14, 0.24 | 0.25, 0.05, 0.40, 0.24, 0.45 |
| Worst final gap, % | 0.58 | 0.54 |

So one machine gains only in the tail, and the typical gap at this cutoff about doubles. The likely cause is the stall
after the startup schedule (0013), since few iterations fit after the first 16; the changes were not run separately. With
120 s, `flexible` and `duplicates` ended at 0.07% and 0.09%. The changes stay: a real window is minutes long, and on small
machines the old protocol did not reach 1% at all in 6 of 20 such runs.
