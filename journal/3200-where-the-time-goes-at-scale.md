# 3200: Where the time goes at scale, before the speed work

## The questions

One machine holds neither 200,000 homes that submit through their APIs nor 1,000,000 connected ones.

1. Where does the time go at 1,000,000 homes, with the leader or a gateway killed, before and after the speed work?
2. Where does it go between the gate and 1% at 200,000 homes under field conditions, if nine in ten revise before the gate, and if many also fail again and again?
3. Do late plans, revisions, described devices and a grid together survive a partition and a power loss of all replicas at that size, and when do the homes have the final round?

This entry has the answers for ef238223, one run each. They took 145 core-hours.

## 1,000,000 homes

Replicas on 3 x 5 cores, 64 gateways on 16 x 3, the homes on 32 x 8 with their files on tmpfs, 40 ms on every link but Raft's, and the standard faults. The machines' network is a tunnel on their own cores.
The start time is 10 s after the opening, and the table counts from the opening. Cores are in user + kernel mode until 90% of the homes had finished. No machine waited for a disk.

| phase; leader killed, cold, seed 601 | ends, s | homes done: 50%, 90%, last | leader | gateways, of 48 | homes, of 256 | operator's machines: idle, waiting for a core |
| --- | --- | --- | --- | --- | --- | --- |
| First answer | 16.1 | 6.4, 9.2, 16.1 | 1.1 | 19.9 | 113 | 20%, 67% |
| Round 0 | 26.7 | 16.9, 18.1, 24.3 | 0.9 | 14.8 | 73 | 33%, 51%; in the tail 92%, 3% |
| Search to 1% | 127.9 | 119, 124, 128 | 0.6 | 8.4 | 23 | 60%, 28% |
| Search to the last round | 150.6 | 143, 144, 150 | 0.3 | 8.4 | 23 | 57%, 31% |
| Backups and final entry | 181.3 | 163, 172, 176 | 1.6 | 9.1 | 35 | 54%, 29% |
| Final round on the homes' disks | 183.1 | 182.0, 182.5, 183.1 | 1.1 | 14.6 | 146 | 24%, 56% |

| from the start time | round 0, s | 1%, s | iterations in all | polls per home | gap, % | operator's CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| Leader killed | 16.6 | **118** | 41 | 19.2 | 0.05 | 1,749 |
| Gateway killed; warm, seed 602 | 31.8 | **98** | 42 | 16.6 | 0.09 | 1,313 |

A query took 9 and 33 ms, and the slowest 1% over 54 ms and **12.9 s**. The cause of the latter is unknown.

**The limit is about 20 s for the least search that we can think of.** The median gateway needs 2.4 s for one exchange with all its homes. Round 0 and two moves of everybody are three of those, and the delayed homes add 5 s to round 0.
Ten samples of four steps and a short poll add 7 s. The issue's 32 s counts the exchanges of the search as it is.

| what took the time | leader killed | gateway killed |
| --- | --- | --- |
| Round 0 | 17 s: the end of the roll call, the poll 6.9, and four steps of holders 4.5 | 32 s: a dry run that began 1 s before the start, and three attempts for the sake of 61 homes |
| An update for those homes, and the paused root | | 9 s |
| Samples | 19 in 17 s | 14 in 13 s |
| Moves of nearly everybody until the root took the gap for 1% | 6 in 41 s; the first awaited all homes, for 15.5 s | 4 in 19 s |
| From that round, which was above 1% of the outside bound, to the next | 40 s | 25 s |

**Why the last ones were last.** In a full poll the last gateway needs 1.5 times as long as the median. In an awaited step, 90% of the holders answer within 0.15 s, and the delayed 1% take 1-2 s, in each of two to four steps.
Lost cohorts were no longer the cause: a full move lost 1-7% of them.

## 200,000 homes under field conditions

Replicas on 3 x 4 cores, 16 gateways on 4 x 4, the homes on 7 x 8. Nine homes in ten revised between the start and the gate.

| seconds from the gate | seed 525 | 536, with 17,706 failing homes |
| --- | --- | --- |
| A roll call that awaits the slow homes | 6.7 | 8.5 |
| The update: it awaits them again, and then the holders | 12.7 | 20.1 |
| One move, another awaited roll call, and a second update | 20.1 | 38.9 |
| 13-14 samples | 26.0 | 45.8 |
| The awaited sweep | 36.0 | 56.7 |
| 1% | **44.4**, after five more moves of nearly everybody | 26 s after the last submission, which came 112 s after the gate; **no bound**, and 1,728 homes waited |

Four to five waits for the same slow homes took 27-45 s of that. The machines were idle in them.

With 1,376 nodes, a fifth of the transformers at 10% above their bound (seed 520), a replica, four gateways and 28,000 homes were cut off for 8 s, and all replicas lost power 52 s after the gate.
The ledger led again after 10 s, with 267,000 entries in its log, and the first move began 32 s after the loss. Only round 0 had been committed, so the search began again. A move polled everybody, in 2.5 s.
The run ended after 28 of them at a gap of 0.84%, with exact sums and no waiting home, but **51 overloaded nodes**, of which 2 were infeasible. It had no described devices and no history checker.

The answers after the speed work are in [3201](3201-after-the-speed-work-at-scale.md). They need d1a85489 and the new code in turn on the same machines, on new seeds.
