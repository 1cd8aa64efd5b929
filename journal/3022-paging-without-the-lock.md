# 3022: Paging held the ledger's lock

**Found by** measurement in [2700](2700-paged-runs.md): commands of 5.8 s and 96 s, on a machine that was out of memory.

**Causes.** Retention compressed and wrote runs inside a command, and loaded those whose rounds or selections expired. A query loaded an old run under the lock.
A test that counts disk accesses under the lock then found a third: `DateOrder` loaded every paged run of the previous date, before it checked whether that run is unfinished. With 96 amendments a day that may explain the 96 s.

| option | verdict |
| --- | --- |
| Release the lock around the disk work of a command | Later commits and read barriers would still wait |
| Page locally, outside the replicated state | Snapshots would differ, and recovery relies on equal files |
| Keep pending runs readable in the heap | A second read path. A reader waits for the write instead |
| **Reserve the block ids in the command, and write in the same order in the background** | Chosen (`BlockWriter`). A snapshot's capture joins that queue |
| Release the lock inside a query while it loads | The query would no longer be atomic |
| **Abort the query, load, and repeat it** | Chosen (`PageFault`) |

An expiry rewrites a page in the background too. For that, the attendance counts are stored when a run is paged out.

`ledger-month --nodes 2000 --backup-bytes 2300 --amendments 12 --days 40 --removals 250`, 1,000,000 homes. One run each, on shared cores; the second had more competition.

| slowest command, in s | before | after |
| --- | --- | --- |
| `EraseRemovedAgents`, which is retention alone | 2.5 | 0.27 |
| `FinalizeRun` | 2.6 | 0.006 |
| `OpenRun` | 3.2 | 4.3 |

**Left.** `OpenRun` is not paging: in the profile, 59% of it plans the grid for all homes, and 4% was retention. A command that needs a paged run itself, such as a late delivery run, loads it under the lock.
So does the compaction of a shard of backups. If over 16 writes are pending, the next command waits, without the lock.

**Test.** `LedgerYearTest.pagesWithoutTheLockAndStillDeterministically`.

## A year

| 2,000 transformers | heap | snapshot | the newest run's queries | the oldest run's, from disk |
| --- | --- | --- | --- | --- |
| 40,000 homes, day 73 | 328 MB | 0.66 GB | 2.6 ms | 31 ms |
| Day 292 | 396 MB | 1.85 GB | 3.2 ms | 52 ms |
| Day 365, with backups and a week of 96 amendments a day | 412 MB | 2.9 GB | 7.3 ms | 80 ms |
| 1,000,000 homes, day 10 | 1.94 GB | 1.6 GB | 2.3 ms | 149 ms |
| Day 40, with backups and a week of 12 amendments a day | 1.99 GB | 7.2 GB | 2.8 ms | 37 ms |

The load of the cores varied, and the last column has one sample. With 1,000 homes, the newest run's queries took 0.38 ms on day 73, 0.24 on day 292 and 0.50 on day 365, so the number of runs adds at most 0.3 ms. The 7.3 ms are not explained.

By the rule of eight snapshots, 40,000 homes need 24 GiB in the first year, where the sizing said 16. It is corrected; the disk use itself was not reduced. No year was run with 1,000,000 homes: it takes about 45 minutes.

## Queries during a run

With 40,000 stand-ins on four cores, a warm run of 12 iterations took 6.6 and 7.9 s alone. Under 1,000 connections it took 7.7 s (`/v1/grid`), 7.4 s (a run's rounds) and 9.6 s (its homes, all refused with 403). Another client's slowest query took 0.17 s.

On a cluster of 1,000,000 homes, `GET /v1/runs?limit=1` stalled once for 8-13 s in a deployment's second run. `ledger-load --runs 2 --backup-bytes 8` does not reproduce that: none of 406 such queries took over 0.7 s. It had no restarted replica, no coordinator with homes, and no large backups.
