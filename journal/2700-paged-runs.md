# 2700: Finished runs go to disk (X1's rest, K7)

**Found by** a model tester, by estimate: each result kept its node curves and two rounds' zone totals in the heap for good, 12 MB a day with 2,000 transformers.
Retention also deleted rounds, selections and seen tokens before their periods once they exceeded the heap budget.

| option | outcome |
| --- | --- |
| Load a run in place, and evict it later | Not built: an eviction can hit a method that is reading it |
| Store each run whole | Not built: a week of 96 amendments a day at 1,000,000 homes has 770 runs of 22 MB, which every snapshot would carry |
| Page out all but the current result | Not built: the dashboard's list of homes reads 35 results. The simulator does this, to exercise the code |
| **Page out what exceeds the budget, as differences within a date** | Chosen |

Retention now deletes only by age. `RunPager` writes the grid, the tokens and each round's zone totals as separate blocks, deflated, or as the XOR with the same part of another run of the date.
The record keeps what the schedulers, metrics and savings read. Other reads get a copy from a cache of four. Snapshots carry the blocks as they are, so installs, `backup` and `restore` do too.
Hosts can make a replica load only about 40 MB a second. Paging is part of the replicated state, so snapshots stay equal.

| 2,000 transformers with three curves; `ledger-month` | heap | snapshot |
| --- | --- | --- |
| 40,000 homes, day 73, 146, 219, 292 | 321, 325, 330, 334 MB | 0.66, 1.06, 1.45, 1.85 GB |
| 1,000,000 homes, day 10, 20, 30 | 1.9, 2.2, 1.9 GB | 1.6, 2.0, 2.2 GB |
| The same on day 40, with backups and a week of 12 amendments a day | 1.9 GB | 7.2 GB |

The first run was stopped in its last week, of 96 amendments a day, for lack of time. No year was run at 1,000,000 homes.

**Wrong on the way.**
- An estimate used `BitSet.size()`, which differs after a snapshot, so replicas paged differently. The simulator's replay found it.
- The first synthetic grid enforced no node, because the homes' floors refused small zones.
- An empty block kept its base, with all selections, for good. A base must now expire with its block.
- A model tester found that the placeholder of a seen history still had its tokens, after another change. The next retention stored the placeholder, and late readings were never counted.

**Tests.** `LedgerYearTest`, `BlockStoreTest`.

**Cost.** Paging runs under the ledger's lock, in the command that applies retention. At 1,000,000 homes the slowest such commands took 5.8 s and 96 s, but the machine ran out of memory meanwhile; that needs a quiet measurement.

**Backups** stay as they are: their content is deflated already, and the padding hides the plan's length.
