# 0153: Scale figures of release 0.1.0

They describe the protocol without gateways, and have not been measured again. They left docs/performance.md for that reason,
and are the baseline for the next campaign.

## Many machines

| target | result | kind | met |
| --- | --- | --- | --- |
| 1,000 machines, standard faults: p95 time to 1% of 3 s | On 560 machines: p95 3.22 s, median 2.38 s, maximum 3.79 s; 20 of 20 runs within 1% | real | **no** |
| | On 1,000 hosts: median 1.63 s, maximum 2.86 s in 12 seeds | simulated | |
| The same at a 40 ms round trip: 15 s | On 560 machines: 4.2, 4.4, 5.4 and 7.5 s | real | in 4 runs, too few for a p95 |
| A host in 64 MB of heap | One host with 72 agents had that limit throughout | real | yes |
| 40,000 one-agent hosts at 40 ms, 10 Mbit/s up, 1% loss | Round 0 after 13.0-13.2 s, 1% gap 3.1-3.2 s later; 3 seeds, no faults | simulated | no target |

**Hardware and method.** Commit 9d0da2d, 40,000 homes of `generate --seed 2027`, 3 replicas, 556 hosts and one client;
[scale.md](../docs/scale.md) has the commands and JVM options. Each replica and host had a virtual machine with one AMD EPYC core,
4 GiB and Java 25.0.3. Traffic went through tunnels that use the same core, so it was slower than on a real network.
Processors differed by up to a factor of 2, and a few machines at a time lost links. In each run, the client checked
every selection and their sum, in the final round and in the first round within 1%.

This version has not run on 1,000 real machines; an [earlier one](0065-many-machines.md) had a median of 7.6 s
there. The simulated machines follow a [fitted model](0067-small-machine-model.md), and ran 4 s past round 0.

| scenario | runs | s to join, to optimize | iterations to 1% | final gap |
| --- | --- | --- | --- | --- |
| Standard faults | 20 | 14, 5 | 6-12 | 0.32-0.62% |
| The same at 40 ms | 4 | 18, 12 | 6-12 | 0.36-0.58% |

An iteration took 0.20 s, most of it CPU time for the messages of 72 agents per core, and the one with the root takeover
0.97 s (medians). The two runs over 3 s needed 11 and 12 iterations. Runs followed each other and reused connections. The
short join window left a median of 61 online homes, and at most 702, at their standard profile in round 0, which the bound
does not model.

**Partition and power loss.** In one more run at 40 ms, 140 hosts were cut off just before the start, and the ledger's
leader lost power at the start. Round 0 committed 1.3 s late. The partition healed 9-16 s after it, the certified gap was
below 1% at 24 s, and the run was final on time at 0.52%.

**Guarantees.** The [history checker](../docs/testing.md#history-checker) found no violation in 56,127 calls over these runs and a
fault-free one. Its verdict is nevertheless `FAIL [COVERAGE]`: one machine lacked links after the partition, so it summed
the final round of only 9 of 25 runs, and no round of the partitioned one. The client's own check covers all 25. On 100
machines with 7,680 agents, the same kinds of fault ended in `PASS`. After the campaign, the backups of its 26 runs
overloaded the replicas; the [fix](0066-backup-load.md#a-backlog-of-runs) was measured on one machine only.

**Final selections.** 40,000 requests from one client took 27 s with these one-core replicas, and one request per host 2.5 s.

## 1,000,000 agents

Real processes: 26 hosts and 3 replicas on the one 32-core machine, at 1042874. Every run's total was verified exactly.

```sh
testkit/treeplan benchmark --agents 1000000 --hosts 26 --seed 2027 --scenarios faults --runs 3 \
  --join-seconds 70 --cutoff-seconds 60 --jvm-option=-Xms512m --jvm-option=-Xmx2g
```

| | target | measured | met |
| --- | --- | --- | --- |
| Time to 1%, no faults | 30 s | 4.5 s, after 59 s of joining; final excess 0.14% | yes |
| The same under standard faults | 30 s | 11.3, 12.0, 11.4 s; final gaps 0.32-0.47% | yes |
| Hosts' heap per agent, plans included | 16 KB | 10.1, 15.4, 15.4 KB in three consecutive runs at 9d0da2d | yes |

The heap grows once because the previous day's plans stay loaded. The time needs all 32 cores: with other jobs on them,
earlier commits took 17-39 s under faults.

## Growth with the roster

Real processes on the same machine: the first, fault-free run of a new cluster. Sizes and counts are from de0e38c, and
times from 1042874.

| agents | 4,000 | 40,000 | 400,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| Hosts; connections grow with these, not with agents | 16 | 16 | 26 | 26 |
| Run definition, bytes | 518 | 520 | 710 | 751 |
| Messages to the ledger until round 0 | 419 | 786 | 3,361 | 6,010 |
| Roster distribution: MB sent by the ledger until round 0 | 0.9 | 9.0 | 104 | 268 |
| Ledger entry of a join batch | 37 KB | 366 KB | 3.7 MB | 8.4 MB |
| Ledger entry of a round | 11 KB | 53 KB | 505 KB | 1.4 MB |
| Ledger entry of a backup | 105 KB | 139 KB | 139 KB | 139 KB |
| Disk per replica: log and snapshots + temporary backup files, MB | 5 + 1 | 25 + 16 | 207 + 168 | 515 + 421 |
| Heap per replica, MB | 37 | 45 | 142 | 298 |
| Key agreement and joining, s | 2.1 | 4.2 | 22 | 59 |
| Time to 1%, s | 0.58 | 0.57 | 1.7 | 4.5 |
| Final selections, one request per host, s | 0.3 | 0.7 | 1.2 | 2.9 |
| Final selections, one request per agent, s | 1.1-1.7 | 3.2-5.8 | 38-46 | 64 at de0e38c † |

Simulated maxima per iteration, without faults; the last column predates partial reports:

| agents | 4,000 | 40,000 | 400,000 |
| --- | --- | --- | --- |
| Sent by the root | 45 KB | 41 KB | 50 KB |
| Sent by a collector | 45 KB | 54 KB | 86 KB |

## Against the baseline

`baseline` (commit bd00491) is the first version that ran end to end. It alternated with 5eefe85 on `mixed`; every run is listed.

```sh
testkit/treeplan benchmark --plans DIR --hosts 16 --scenarios solve,runs --runs 1
```

| | `baseline` | 5eefe85 |
| --- | --- | --- |
| Cold `solve`, s | 42.1, 33.8, 27.5 | 17.5, 15.4, 17.5 |
| Time to 1%, first run, s | 2.06, 2.32, 2.18 | 0.50, 0.58, 0.60 |
| Time to 1%, warm, s | 1.36, 1.41, 1.12 | 0.44, 0.66, 1.28 |
| Iterations to 1%, first; warm | 17, 17, 19; 18, 22, 18 | 5, 6, 6; 6, 8, 10 |
| Join time, first; warm, s | 11.2, 10.8, 10.1; 6.7, 6.0, 5.8 | 5.0, 4.8, 5.0; 3.1, 3.3, 3.2 |
| Final excess, first; warm, % | 0.44, 0.35, 0.44; 0.76, 0.53, 0.45 | 0.18, 0.15, 0.14; 0.16, 0.19, 0.13 |
| Iterations until the stop, first; warm | 137, 183, 153; 78, 132, 112 | 27, 65, 26; 47, 40, 24 |
| CPU per agent and iteration, first; warm, us | 32, 30, 29; 23, 22, 21 | 36, 27, 37; 22, 20, 28 |

CPU per iteration has not improved; the gain is in fewer iterations. The first `baseline` run shared its physical cores with
other jobs. `baseline` fetched all selections in 30.8, 27.8 and 26.9 s and has no certificate. Its faults, failover and
traffic were not measured.
