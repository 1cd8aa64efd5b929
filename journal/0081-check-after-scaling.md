# The independent check after the scaling changes

Collector reports, token caches, backup storage, snapshots and the selection route changed after
[0080](0080-final-check.md). I wrote none of the code. No check failed, and no scenario was changed or retried.

## Promises

| promise of `guarantees.md`, `ledger.md` or `architecture.md` | checked by |
| --- | --- |
| A round's total and selections survive crashes, pauses, partitions and full disks | `DURABILITY`, `IMMUTABILITY` |
| A total is the exact sum, including unreachable agents and late joiners | `EXACT_TOTAL`, `VALID_SELECTION` |
| The cost never rises | `MONOTONIC_COST` |
| Queries return the latest round or 503 | `LINEARIZABILITY`, `VALID_STATUS` |
| Plans stay with their agent | `ACCESS_CONTROL`, for the API only: clients cannot see the tree's messages |
| A run is final by its cutoff and never changes | `FINALITY` |
| A damaged replica catches up first; a damaged host never answers wrongly | `*_REPLICA`, `*_HOST` |
| An erased host reads its final plans from the ledger, which rebuilds its backups at each start | The backup test below |

Retention, `treeplan restore`, power loss and a full `BackupQueue` were not tested.

## Fault driver

`testkit/treeplan faults` ran with 3 replicas and `--hosts 8`, or 4 at 3,000 agents. Up to four clusters shared 16
cores, at load averages of up to 77. Every round was summed over all agents' answers.

| commit | agents | seed | scenarios | calls | rounds | worst gap | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ea5aa11 | 3,000 | 811 | All 28, in two invocations | 58,863 | 796 | 0.42% | pass |
| ea5aa11 | 40,000 | 812 | `EMPTY_HOST`, `EMPTY_REPLICA`, `FULL_DISKS`, `KILL_ALL`, `KILL_ROOT`, `KILL_ROOT_CHILD`, `OUTAGE`, `STANDARD_FAULTS` | 34,310 | 212 | 0.94% | pass |
| ea5aa11 | 40,000 | 813 | `CORRUPT_REPLICA`, `ISOLATE_LEADER`, `ISOLATE_ROOT`, `ISOLATE_ROOT_CHILD`, `KILL_LEADER`, `PAUSE_ROOT`, `PAUSE_ROOT_CHILD` | 22,661 | 177 | 0.14% | pass |
| ea5aa11 | 40,000 | 814 | `ISOLATE_JOINING_ROOT`, `ISOLATE_ROOT_OUTBOUND`, `OLD_REPLICA`, `PAUSE_LEADER` | 9,655 | 86 | 0.14% | pass |
| ea5aa11 | 40,000 | 815 | `ISOLATE_LEADER_OUTBOUND`, `ISOLATE_ROOT_INBOUND`, `OLD_HOST`, `TORN_REPLICA` | 10,680 | 98 | 0.15% | pass |
| 1042874 | 3,000 | 816 | `EMPTY_HOST`, `FULL_DISKS`, `KILL_ALL` | 3,494 | 85 | 0.35% | pass |

At 40,000 agents, `OUTAGE` (0.94%) and `STANDARD_FAULTS` (0.57%) exceed the previous check's worst gap of 0.23%. Both
have short cutoffs and reached only round 16. CPU contention is the likely cause, which I did not confirm.

## Backup test

A script drove `treeplan cluster` with 40,000 agents on 4 hosts, once on each of the two commits.

1. Finalize a run, and wait for the backups and for a snapshot on every replica (20 MB).
2. SIGKILL all processes, erase every host's disk, and restart with only the next date's plans.
3. Finalize that date and wait for a snapshot (38 MB), which copies the rebuilt backups.
4. SIGKILL all processes, erase every host's disk and one replica's, and restart without plans.

After steps 2 and 4, all 40,000 selections of each run equalled the earlier answers and summed to the committed total.
The selection route responded 200 to the agent's and its host's token, 403 to another agent's on that host, and 401 to
the operator's, another host's, an invalid and a missing one.

## Review

I found no safety defect in the changes to `ledger`, `host` and `node` from 1de8124 to 1042874. One older inefficiency
remains: `SelectionService` does not cache a round that it resolved from backups, so each query fetches and decrypts
all of that host's backups again. At 10,000 agents per host, one selection took 210 to 930 ms instead of 30 to 90 ms.

## Power loss

In a separate check at 1042874, the history checker ran on 12 virtual machines under power loss,
partitions and pauses: `PASS` with 7,364 calls, and all 75 rounds summed over every agent. After all replicas lost power
and a host's disk was erased, the selections from its backups were unchanged.
