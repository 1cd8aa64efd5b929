# 1563: The ledger at 1,000,000 homes

**Question.** What stops a ledger of 1,000,000 enrolled homes, apart from their connections? `ledger-load` plays the homes, a gateway and the coordinator against three real
replicas, and reports the slowest query during each step. `ledger-month` applies 40 days to one state under a simulated clock.

## Alternating runs

100,000 homes, 32 quiet cores, three runs each, `f9776b68` against `670d63e9`. CPU is that of the three replicas. Other work landed between the two commits; the last column names the change that a step exercises.

| step | seconds before | after | CPU-seconds before | after | change |
| --- | --- | --- | --- | --- | --- |
| Enroll | 54.5-59.1 | 11.1-12.4 | 563-613 | 149-158 | [1560](1560-enrollment-in-batches.md) |
| Invite; after: through the CLI | 9.8-12.4 | 8.3-9.1 | 23-29 | 16-18 | 1560 |
| All homes: the run's definition | 5.5-8.3 | 0.22-0.28 | 11.9-16.3 | 0.9-1.0 | [1561](1561-grouped-queries.md) |
| All homes: selection | 1.0-1.2 | 0.22-0.23 | 3.6-4.9 | 0.9 | 1561 |
| All homes: read the backup | 7.0-7.3 | 0.31-0.38 | 26-27 | 1.5-1.8 | [1562](1562-backups-in-shards.md) |
| All homes: store the backup | 1.3-1.8 | 1.2-1.3 | 7.9-10.2 | 8.7-8.9 | No gain |
| Round 0 | 0.13-0.20 | 0.08-0.10 | 0.6-0.9 | 0.4-0.5 | Arrays by agent number |
| Tokens of round 0 | 0.12-0.14 | 0.11-0.13 | 0.3-0.5 | 0.3 | No gain |

## At full size

One run each, with the replicas and the client on four cores of a loaded machine.

| step | seconds | slowest query | before |
| --- | --- | --- | --- |
| Open a run | 0.9 | 0.8 | |
| Tokens of round 0 (16 MB); its commit | 1.0; 0.5 | 0.6 | |
| Tokens of 5% of the homes; their commit | 0.04; 0.06 | 0.2 | |
| All selections; all backups stored | 1.9; 24 | 0.6 | |
| The dashboard's list of homes, sorted | 0.4 | 0.01 | 2.9 s, and queries of 2.3 s |
| `homes`; `enroll list`; `export`; `backup` | 6.1; 8.5; 0.2; 23 | 0.07 | |
| `grid set` with 10,025 nodes | 9.7 | 0.6 | Refused by the server at 2 MiB, then by the CLI at 16 MiB |
| A snapshot of 1.1 GB | 3.7-5.0 | 0.04 | 6.5-14 s |
| A restart; one with an empty disk | 27; 27 | | 15 s for the first in an earlier run |

With 1,000,000 connected homes, the final entry came about 36 s after the close, which is its timeout, and the log was busy for 10 s more. The homes counted their backup turns from the arrival of
their selections, which saturated gateways had delayed. They now count from the close; that has not been run at full size.

## Memory

| | heap after enrollment | after 40 days | days of selections |
| --- | --- | --- | --- |
| A fixed budget of 256 MiB | 730 MB | 1,020 MB | 6 |
| 1,280 bytes per home | 730 MB | 1,808 MB | 37 |
| And one array per home; 2,500 removals a day instead of 100 | 467 MB | 1,580 MB | 37 |

I chose the month: the documented 35 days should not depend on the size. A follower that installed a snapshot held two states, which 4 GB would not have survived; it now drops the old one first.

Attendance was compared for all homes every second, 230 ms on the coordinator's loop. It is now compared in slices of 65,536, at most one per 150 ms, so a lost contact is recorded up to 2.4 s later at this size.
Events per home would do less work, but a silence is no event.

## What stands in the way

- Backups: 71-79 CPU-seconds per run, a fifth of the operator's budget, and at most 81,000 per second. The profile is flat.
- A full round's tokens: 16 bytes per home through the log before the next poll, 0.5-1.0 s.
- One lock for the state: opening a run or planning a grid blocks queries for up to 0.8 s.
- Final tokens take 16 bytes and attendance 6 per home and day, which is half of the heap. An index of nonces, as in the seen totals, would save a third of that.
