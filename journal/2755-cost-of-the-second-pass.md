# 2755: What the fixes since d1a85489 cost the main job

`fleet benchmark --agents 40000 --gateways 4 --scenarios runs --runs 1 --homes-dir /dev/shm`, on an otherwise idle machine with 32 cores. Each is the first run of new processes, and the commits alternated.

| | d1a85489 | ac72169b |
| --- | --- | --- |
| Time to 1%, s | 7.6, 7.4, 8.1 | 7.0, 7.7, 7.6 |
| Last round, s | 11.5, 11.2, 12.8 | 10.8, 13.5, 11.8 |
| Gap, % | 0.10, 0.08, 0.10 | 0.15, 0.10, 0.14 |
| Polls per home | 20.1, 19.9, 22.0 | 19.2, 23.3, 21.0 |
| The operator's CPU, s | 92, 89, 95 | 85, 106, 95 |
| Slowest 1% of queries, ms | 104, 87, 96 | 86, 96, 120 |

The times do not differ beyond their spread. The gap may be higher; three runs cannot tell. These runs have no faults, revisions or grid, so they exercise few of the fixes.
