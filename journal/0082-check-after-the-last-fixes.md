# The independent check after the last fixes

I wrote none of the code. At 16917c0, no history violated a promise listed in 0081, but one run on 4 cores failed
`LIVENESS`. `testkit/treeplan faults` ran with 40,000 agents on 8 hosts. No scenario was changed and no failure retried.

| seed | scenarios | cores, highest load average | calls | rounds | worst gap | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 821 | `OUTAGE`, `STANDARD_FAULTS` | 32, 11 | 11,544 | 67 | 0.13%, 0.17% | pass |
| 822-825 | The other 26, two clusters at a time | 32, 36 | 60,585 | 670 | 0.17% | pass |
| 812 | `OUTAGE`, `STANDARD_FAULTS` | 32, 26 | 7,735 | 41 | 0.14%, 0.19% | pass |
| 812 | `STANDARD_FAULTS` | 4, by `taskset` | 6,856 | 22 | 0.59% | pass |
| 812 | `OUTAGE` | 4, by `taskset` | 2,293 | 10 | not reported | **fails `LIVENESS`** |

Seed 812 gave 0.94% and 0.57% in 0081, so these rows support CPU contention as the cause. A simulation used about 11 of
the 32 cores during the last three rows. In the failure, 12 newly started JVMs had 60 s until the cutoff. No home had
joined by round 0, at 20 s. The run was final on time at round 9 while homes were still being admitted: 4,794 remained
at their standard profiles, and the peak was 41.9 MW instead of 34.8 MW. Power loss and `restore` were not tested.

## Review

- **Backup cache (1cb36ac).** I found no way to a wrong or stale selection. Each use follows a linearizable read of a final
  round, a missing backup is not cached, and a restore abandons unfinished runs, so a run key has one final round.
- **Cache test.** I erased a host of 10,000 agents after two runs of one date that differed in 4,385 of its selections.
  In 60 interleaved queries, half of them concurrent, both final rounds equalled the earlier answers and round 0 stayed
  unresolved. Queries by date then followed a third run. A selection took 651 ms at first, then 50 ms (median; 29 ms intact).
- **Undocumented limit.** After that third run, the hosts returned 30,000 of the first run's 40,000 selections.
  `RunCatalog.applyRetention` deletes a replaced run's backups when the next run opens, but `guarantees.md` and
  `ledger.md` keep backups at least until the delivery day ends, without that exception.
- **Tests (16917c0, 1cb36ac) and heap option (103ff8c).** No assertion was weakened, and I found no defect. The 81 tests
  of `ScenarioTest` and the five changed test classes pass.

## Repeated at 1445721

No history violated the five guarantees, but **two of eight clusters failed `VALID_STATUS`**; neither was retried. All 28
scenarios ran at 3,000 agents (seed 831: 48,413 calls, 772 rounds, worst gap 0.41%) and at 40,000 (seeds 832 and 833:
82,434 calls, 679 rounds, 0.28%), concurrently on 32 cores at load averages of up to 60.
- **Defect.** In `KILL_ALL` (831) and `FULL_DISKS` (832), a replica returned one status 500 within 1 s of serving again.
  Both are a `NullPointerException` in Javalin 7.3.0, whose lazy fields are not safe for concurrent first requests.
- **The new rule also drops messages of running joins and probes** after a redraw: 2,333 in 1,000 simulator seeds, and none
  of a move. With and without the rule, only seed 830545 fails (`LIVE`), and 2,785 and 2,788 join attempts open a batch.
- **A duplicate still repeats an iteration** once a new root recreates its evicted layout, in a unit test of one relay.
- **The sender test is as strict as before:** it sends the same messages, and fails on three mutations of the host check.
