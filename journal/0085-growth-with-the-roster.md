# What grew with the roster faster than it must

Found with 26 hosts and 1,000,000 agents on one 32-core machine, and by reading each queue. Backups and snapshots are in 0066.

| problem | change | result |
| --- | --- | --- |
| Each selection query listed all agents of its host: 154 KB, even to confirm a cached round | The ledger takes them from the registry | Constant size; not timed by itself |
| A lookup of keys or backups had no limit. The backups of a host with over 160,000 agents would exceed the frame limit | Pages of 4,096 | 4,527 instead of 3,284 messages until round 0, and 240 instead of 237 MB |
| The 9.1 MB join batch was resent after 400 ms and logged twice | The retry delay is 2 us per joiner | No duplicate in the next run |
| A date's plans, 5.3 KB per agent, stayed loaded for up to 20 minutes | A join unloads the dates before the previous day | Host heap per agent in three consecutive runs: 9.7, 15.7, 16.2 KB |
| Each host cached the rosters and topologies of finished runs, 20 MB per run | One cache per run | With the previous row: 9.8, 15.1, 15.1 KB |
| After a disk loss, each selection query fetched and decrypted all backups of its host (0081) | Decrypted backups are cached for one run | Median of 200 queries at 10,000 agents per host, alternating: 123, 127, 128 ms became 24, 19, 20 ms. Each query still fetches the host's tokens, so that resubmitted plans show |
| `--jvm-option=-Xmx2g` was below the `-Xms` that a local cluster computes for 1,000,000 agents, and no replica started | Either option replaces both computed sizes | |

The previous day stays loaded because homes still read its selections. An LRU cache of dates was rejected: unloading pins
every version, so a home that keeps resubmitting a later date would reach its limit of 16 versions.

## Bounded, but not fairly

A replica's 100,000 pending requests are shared by all hosts, and only the transport's rate limit applies per host. A host's
waiting selection queries are bounded by its 4,096 HTTP connections, and the readers of a barrier by these two limits.

A host caches one final round. Queries that alternate between two dates, or ask for an unfinished round, make it resolve all
of its agents again. That was not measured.
