# 1561: A gateway merges its hosts' equal queries

**Problem.** Every home fetches a run's definition once and its selection up to twice. At 1,000,000 homes each wave cost a replica 20-22 us per request (samples of
its event loop), half of it encoding the same request and totals again. That is 7 s per wave on the leader's loop, which also runs the iterations, and 2.1 GB per wave of selections.

| option | outcome |
| --- | --- |
| More threads at the replicas | The same CPU and bytes, and one lock |
| A cache at the gateway | Only for the definition. A selection must be linearizable |
| Push the selections with the run list | Needs a second path for hosts that were away |
| Batches of unrelated requests | Saves the frames, but not the encoding |
| **Equal queries in one message; one reply with a row per agent** | The replies already had rows, for hosts of many agents. The group leaves after its last query, so it is linearizable |

With groups of 200, a wave of 1,000,000 selections took 1.4-2.1 s and 3.2-4.0 CPU-seconds of the three replicas, against about 22 before. The gateway's own work is not in either figure.
The pause between read barriers fell from 200 to 40 ms, since there are now few.

Backups are not merged. Each has its own kilobyte and its own authorization, so only the frame would be saved.

## A lost replica

With the leader killed, the p99 of queries was 4.6 s at 40,000 homes. That is a host's first timeout, 0.4 s plus 0.1 ms per host: the gateway diverted requests only *to the leader*, so it kept
sending a third of them to the dead one. It now takes any other replica, and resends the unanswered queries. With 4,000 connected homes and a killed leader, the p99 of the whole run was 250-399 ms in three runs (no run before the change at that size).

Raft itself committed again 0.68-1.26 s after a kill (12 kills, median 0.94 s), and the next root had its epoch about 0.4 s later.
The benchmark's pause, which lasts until the next iteration, was 3.0 and 3.7 s in two later runs of 4,000 homes on four shared cores, with a p99 of 489 and 651 ms. That misses the target of 1.5 s.
An election on a refused connection could save about 0.7 s. I did not build it: it skips the pre-vote, so a firewall that rejects one follower would depose a healthy leader.
Shorter timeouts are too close to the collector's pauses, which reached 250 ms at 1,000,000 homes on shared cores.

## What a home downloads

| part of the definition | before | now |
| --- | --- | --- |
| A bit per host, unused | 125 KB at 1,000,000 | None |
| A range per removed home | Grows without bound; about 1.3 MB after 100,000 removals (computed) | One range, and the home's own index |
| The zone of every home | 31 KB in all at 40,000 in 24 zones; 625 KB at 1,000,000, and a table of 4 MB (computed) | 1,501 bytes in all at 1,000,000: its own zone and rank |

Only a holder used other homes' zones, to compute each member's index in its cohort. Options: download the map on the first task (a delay where holders are timed), or ask the ledger for a cohort's
members (a round trip per appointment). Instead the list, which already had the indexes, says which key belongs to which. The holder can no longer check that claim, so the mask key is derived from the cohort and
the index, which the member computes itself. A false claim yields a mask that no reply has, as a substituted public key always did.

That change broke the conversion of stored runs for six minutes: the mapper refuses a component without a source, and I had run the simulator but not `LedgerConversionTest`.
