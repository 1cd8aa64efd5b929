# 2984: Where the time goes at 40,000 homes, and why 5 s is not reached

Warm runs of `fleet benchmark --agents 40000 --gateways 4 --round-trip-ms 40 --homes-dir /dev/shm`, alternating on 32 quiet cores with Java 17. The later commits also have the other changes of their day.

| | seed 1: ef238223 | 77b728f3 | seed 61: ef238223 | 5c62adde |
| --- | --- | --- | --- | --- |
| First answer, s | 1.59, 1.44, 1.42 | 1.50, 1.26, 1.21 | 1.43, 1.38, 1.40 | 1.24, 1.39, 1.20 |
| Round 0, s | 3.63, 3.54, 3.40 | 3.57, 3.22, 3.08 | 3.28, 3.29, 3.23 | 3.14, 3.46, 3.15 |
| To 1%, s | 9.0, 8.8, 8.5 | 8.3, 7.9, 9.2 | 8.8, 8.8, 8.0 | 7.9, 8.4, 9.2 |
| Iterations of the whole run | 37, 38, 40 | 35, 35, 37 | 47, 40, 45 | 44, 30, 33 |
| Polls per home | 20.8, 21.9, 21.3 | 19.5, 20.2, 25.2 | 24.2, 21.9, 23.8 | 23.2, 19.6, 19.3 |
| Final gap, % | 0.10, 0.12, 0.16 | 0.15, 0.11, 0.13 | 0.13, 0.09, 0.12 | 0.12, 0.10, 0.16 |

**The one change for this case** sends the first roll call before the root's first order, which could only be that roll call. It removes one decision, of 170-350 ms while the homes load the run.
The median first answer and round 0 come 0.1-0.3 s sooner. The time to 1% has not changed beyond its spread, which is the number of moves.

## The phases

The median run of each commit on seed 61. Cores are those in user + kernel mode until 90% of the homes had finished.

| commit | phase | ends, s | homes done: 50%, 90%, last | leader | gateways | homes | machine idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ef238223 | First answer | 1.38 | 1.17, 1.26, 1.38 | 0.2 + 0.0 | 1.5 + 1.1 | 13.7 + 4.9 | 31% |
| | Round 0 | 3.29 | 1.92, 2.06, 2.21 | 0.3 + 0.1 | 1.4 + 1.4 | 12.5 + 1.2 | 46%, then 73% |
| | To 1% | 8.77 | 8.13, 8.76, 8.77 | 0.3 + 0.1 | 1.8 + 1.4 | 4.0 + 1.3 | 71% |
| 5c62adde | First answer | 1.39 | 1.13, 1.22, 1.39 | 0.4 + 0.0 | 1.7 + 1.2 | 14.3 + 5.2 | 25% |
| | Round 0 | 3.46 | 2.05, 2.21, 2.31 | 0.5 + 0.1 | 1.0 + 1.1 | 10.7 + 0.9 | 53%, then 71% |
| | To 1% | 8.44 | 7.77, 8.42, 8.44 | 0.4 + 0.1 | 1.8 + 1.4 | 4.2 + 1.5 | 68% |

No process waited for a disk, and there is no long tail: the last homes are those at the end of a gateway's queue. The leader's timeline of that run of 5c62adde, in ms:

| phase | steps |
| --- | --- |
| Opening, 1,600 | Invitation 525 while the homes load the run, ledger 75, roll call 847, decide 156 |
| Round 0, 2,000 | Poll 827, check 349, forward 85, release 96, decide 102; deposit 175, record 24, reveal and commit 107, baseline 156 |
| Each of about seven full moves, 700 | Poll 300-350 (first: 544), then check, release, collect and decide at about 92 each |

**The limit of this protocol is about 5.8 s:** 12 steps of 85 ms before the first move and 35 in seven moves are 4.0 s, and the 60 CPU-seconds of the opening, round 0 and the polls' excess take at least 1.8 s of 32 cores.
So 5 s needs fewer moves, or less than 40 ms between the leader and the gateways, which is half of each step.

## Not built

| option | would save | why not |
| --- | --- | --- |
| Check the expected list during the poll | 85 ms per move | It holds only if all 512 members answer, so only in a benchmark ([1541](1541-round-trips.md)) |
| Cohorts of 640, so that the root opens all pools | 75 ms per full move | A rule for this roster's size, and slower on a small device ([2121](2121-fewer-steps.md)) |
| Prefer a root at the leader's own gateway | 40 ms per move | My first guess, from a trace with two gateways. With three or more, replicas serve no homes |
| The deposit in the root's decision | 85 ms | A second message shape for 1% |
| The first move beside the commit of round 0 | 260 ms | The root lacks the standard profiles until the ledger has added them |
| Round 0 without a full roll call | About 300 ms | The start and the disclosure rule need every home's statement first |
| Agree keys earlier | Nothing | The homes' threads are already busy during the roll call |
