# 0432: Independent check of the promises

A client that shares no code with the product or the testkit drove 2,000 `mixed` stand-ins on 6 hosts and 3 replicas. All plans arrived over HTTPS:
1,700 before the run, and 600 first plans and revisions during it. For about 100 s of a 170 s run, a replica and two hosts at a time were killed or paused,
and replicas also lost their disks. Nine clients read throughout. After the cutoff, all processes were killed and restarted, and every round was fetched.

| promise | check |
| --- | --- |
| 1 | Every round and selection that a client saw is unchanged after the restart, and each round has every agent once |
| 2 | Each total is the sum of the selections. Each is a plan that was sent, an anchor plus such a shift, or the profile of round 0 |
| 3 | Neither the recomputed peak nor the reported cost rises |
| 4 | No read returns an earlier round than one that returned before it began |
| 5 | Other tokens are refused, and a marker in the plans' payloads is only in their host's data directory |
| Final by the cutoff; instructions | The final instruction is one of the last acknowledged plans, and earlier ones follow committed rounds |
| Participation | No connected home with plans ends at its standard profile |

| commit, seed | faults | rounds | reads | result |
| --- | --- | --- | --- | --- |
| 3a6b92e, 4331 | 36 | 84 | 11,428 | All hold |
| 3a6b92e, 4332 | 41 | 92 | 10,703 | **16 homes got no selection**, although their plans were acknowledged at least 63 s before the cutoff. The run stopped as `budget` with 59 offsets. All else holds |
| c399623, 4333 | 55 | 216 | 17,234 | All hold |
| c399623, 4334 | 47 | 249 | 17,641 | All hold |

`testkit/treeplan faults --seed 4321 --agents 2000` at 3a6b92e passed `ISOLATE_ROOT`, `ISOLATE_LEADER`, `BATCH_ROOT`, `OFFSET_DISK`, `AMENDMENT` and
`OVERLAPPING`. **`BATCH_LEADER` failed** before it injected a fault: it never read a positive `offset_count`, although 200 homes joined after round 0. My guess is that the batch
was committed before the count was published. `KILL_ALL`, which came next, did not run.

Not checked: seed 4332 at c399623, later commits, enrolled homes on real processes, partitions while plans arrive, and power loss. The machine was overloaded in the runs at 3a6b92e.
