# 1703: 40,000 homes against 61810fa6, and what stands in the way

Three clusters per commit, alternately, on 32 cores that ran nothing else; [performance.md](../docs/performance.md#separately-connected-homes) has every run. The host was not quiet: its cores waited
116-960 s per cluster, and the slowest run of 621091fa had 513 s of that. The workload was `generate` with seed 905.

| median | 61810fa6 | 621091fa | target |
| --- | --- | --- | --- |
| From the opening to 1%, s | 15.1 | 9.5 | 5 |
| To the final entry, s | 63 | 29 | 20 to the last round |
| Polls per home | 60 | 23 | 20 |
| The operator's CPU, s | 189 | 87 | 30 |
| Gap, % | 0.05 | 0.14 | 0.15 |

**Part of the gain is the earlier stop.** The new search ends near the target's gap, and the old one went on to a third of it.

**The CPU per poll has not fallen:** 78 us before and 98 us now, if all of a run's CPU is divided by its polls. The benchmark's queries, the backups and the opening do not shrink with the polls, and were not separated.

**What stands in the way,** in the median run: 4.0 s to round 0, then 5.5 s to 1%, then 17 s to the last round. Its 38 iterations take 0.6 s each, of which 0.4 s are the five steps' round trips.
Check and release cannot be merged (1541), so the way on is fewer iterations (1500) and a shorter opening.

`demo` went from 25 to 16 s (1700 has a part). Of those, 5 s start the JVMs, 4 s lead to round 0, and 6-7 s are the search.
