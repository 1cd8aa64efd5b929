# 1841: Rolling amendments

**Problem.** Homes revise all day, and only an operator's amendment counted them. A home has 2 MB a day, or 21 KB for each of 96 amendments, and an ordinary amendment polled everybody about 48 times.

| decision | alternative | why |
| --- | --- | --- |
| A backup says whether its home waits | Open a run in each interval, and cancel it if nobody waits | A revising home stores a backup anyway, so a quiet interval costs nothing |
| The run ends as soon as its total meets the limits, without a bound | Restore the cost too | 1.3 polls per home instead of 48. The cost can drift |
| Retention deletes replaced rolling amendments, and the result keeps their keys | Keep round 0 and the final round, as of other runs | With 341 zones those are about 800 KB per run, or 28 GB a year. Without the keys, homes would report lost runs and no plan would be novel |
| Baselines ignore them | Sum their moves | A deletion would change the next day's baseline |

**Wrong guess:** that a margin alone keeps a cap. A cap lowers its slots' total and so their prices, and each revised home saw room for its own load there. A revised home now assumes that 5% of the homes do the same.
Before that, rolling amendments of 3,000 `mixed` homes needed 13-50 moves to restore the cap. After it, those of 3,000 `flexible` homes needed none. The workloads differ, so this does not isolate the change.

## Measurements

    testkit/treeplan fleet benchmark --plans DIR --scenarios evening --runs 1 --homes-dir /dev/shm

10% of the homes revise per hour, and a cap on 20:00-22:00 is requested at 18:00 with a margin of 1%. Each column is one run. The homes' disks are tmpfs.

| | 3,000 `flexible`, 4 shared cores, earlier search | 40,000 `flexible`, 32 cores, 40 ms |
| --- | --- | --- |
| Dry run; failed `--only-if-met` | 7 s; 7 s | 30 s; 31 s |
| Cap with the cost restored: until the instructions meet it; polls per home | 9 s; 49 | **39 s**; 21 |
| Homes that it changed | 387 | 2,693 |
| Rolling amendments | 16 | 2 |
| Their duration: mean; worst | 9 s; 12 s | 11 s; 14 s |
| Polls; bytes per home, without TLS | 1.3; 7.8 KB | 1.3; 7.9 KB |
| Instructions that each changed | 4.6 | 4.5 |
| The instructions' worst slot against the cap | -2.4% | -2.4% |

96 amendments extrapolate to 0.76 MB per home. Most of these homes have imported plans; one that submits through the API also reads and writes its backup in each amendment, which was not measured.

With 40,000 `mixed` homes, two runs found no cap: dry runs down to 1.8% were not met, although the mean of the window could fall by 5%. Whether its first slot allows more is not known.

Restoring the cost takes most of a cap's time. In dry runs of 3,000 `mixed` homes, ending at the limits instead (`--rolling`) moved fewer homes, with a higher rebound:

| reduction | moves: restored; rolling | rebound: restored; rolling |
| --- | --- | --- |
| 30 kW | 1,290; 140 | 30 kW; 90 kW |
| 60 kW | 960; 290 | 75 kW; 135 kW |

The default restores the cost. The benchmark now uses `--rolling`, as an operator in a hurry would. That form has not been timed with 40,000 homes.

In one run of it with 3,000 `mixed` homes on 4 shared cores, the instructions met a tight cap after 11 s and 5.5 polls, and stayed 0.4% or more below it through 8 amendments.
Those had to restore the cap: 25 polls and 49 KB per home on average, and 57 changed instructions. So 2 MB lasts for about 40 such amendments, not 96.
**Unexplained:** that cap changed 404 instructions, while its assessment said at most 180 moves, beside 75 revised homes.

## Novelty over a day

`RollingAmendmentTest` was extended once to a whole day: 150 enrolled homes, of which 40 revise before each amendment, so a home revises about ten times as often as above. Each amendment that counted anybody had one seen total.
The first 50 counted every home. Of the next 24, 8 left their 40 homes waiting, and the following one counted them. The run was stopped there, after 200 s, so the last 21 amendments and the final audit of openable sums did not run.
