# 2142: aaa81030 against the releases, at 40,000 homes

Each comparison alternated its two commits three times, on 32 AMD EPYC cores that ran nothing else. No run failed or was discarded.

## Connected homes

The workload seed was new. Each cluster did two runs, a cold and a warm one:

```sh
testkit/treeplan generate --output ../workload --agents 40000 --seed 47
testkit/treeplan fleet benchmark --plans ../workload --gateways 4 --scenarios runs --runs 2 --round-trip-ms 40 --data-dir "$(mktemp -d -p /dev/shm)"
```

61810fa6 has no `--homes-dir`, so both commits kept **all data on tmpfs, the replicas' too**. No fsync reached a disk.

| warm | 61810fa6 | aaa81030 | target |
| --- | --- | --- | --- |
| From the opening to round 0, s | | 3.5, 3.3, 3.1 | |
| To 1%, s | 14.4, 13.5, 12.7 | 8.3, 8.7, 7.6 | 5 |
| To the last round, s | | 23.9, 21.3, 22.3 | 20 |
| To the final entry, s | 62.0, 59.0, 60.0 | 25.1, 23.0, 24.0 | |
| Gap, % | 0.042, 0.037, 0.043 | 0.084, 0.160, 0.127 | 0.15 |
| Iterations | 55, 56, 56 | 36, 31, 36 | |
| Polls per home | 60.4, 61.0, 61.3 | 19.9, 20.1, 19.3 | 20 |
| The operator's CPU, s | 185.1, 169.4, 172.0 | 82.5, 75.0, 72.5 | 30 |
| Its traffic, GB | | 2.24, 2.26, 2.18 | 2 |
| A home's median traffic, KB | 166, 169, 169 | 30, 35, 30 | |
| Slowest 1% of queries, ms | | 35, 36, 25 | |

| cold | 61810fa6 | aaa81030 |
| --- | --- | --- |
| Enrollment and connection, s | 56, 55, 52 | 35, 31, 30 |
| From the opening to 1%, s | 17.3, 15.3, 16.1 | 10.7, 11.5, 10.5 |
| To the last round, s | | 26.6, 24.6, 24.1 |
| Gap, % | 0.038, 0.047, 0.038 | 0.114, 0.133, 0.112 |
| Polls per home | 61.0, 61.0, 60.9 | 21.1, 19.8, 19.0 |

The benchmark of 61810fa6 does not print the empty cells. Its time to 1% is `join_ms` plus `ms_to_1_percent`.
For both commits, a script took the time to the final entry, good to about 1 s, and the CPU of the replicas and gateways between the log lines `is open` and `is final`.
The benchmark's own CPU figure for aaa81030 extends until the homes have stored the result: 85, 77 and 74 s.
The virtual CPUs waited 107 and 55 s for the host in the first pair of clusters, and under 10 s in the others.

**The medians improve by 1.6 times to 1%, 2.5 times to the final entry, and 2.3 times in CPU.** Part of the last two is the earlier stop: the final gap is three times that of the release.
All three warm runs miss the targets for time, CPU and traffic. The second also misses those for the gap and the polls.

## Cold demo

`./treeplan demo --agents 40000`, built beforehand and timed from outside. Each table row is three runs.

| | wall, s | CPU, s | certified gap, % |
| --- | --- | --- | --- |
| 61810fa6 | 24.8, 24.2, 23.6 | 220, 219, 215 | 0.10, 0.10, 0.10 |
| aaa81030, alternating with it | 15.2, 14.9, 15.4 | 167, 159, 167 | 0.21, 0.24, 0.27 |
| 20637b5, the first release | 25.2, 24.9, 23.6 | 442, 417, 408 | 0.25, 0.22, 0.25 |
| aaa81030, alternating with it | 16.9, 15.6, 15.7 | 172, 166, 168 | 0.24, 0.26, 0.23 |

The targets of 10 s and 90 CPU-seconds are missed. Starting the JVMs takes 5-6 s.
These runs are **slower than the 12.9-14.4 s and 136-147 CPU-seconds of [2122](2122-demo.md)**. The two builds were not run side by side, so it is unknown whether the code, the machine or the timing method is the cause.

## Not measured

The pause after a kill of the leader was not measured at aaa81030.
