# 2152: One client's queries starved the coordinator (X3)

**Found by** a model tester. One grid credential repeated `GET /v1/grid` on 1,000 connections, and the run ended with 0 of 40,000 homes.

**Cause.** All reads that shared a barrier ran back to back on the thread that completed it, each under the ledger's lock. That route plans the zones of the whole roster.

| option | result |
| --- | --- |
| Cache that route's answer | Not built: `min_movers` is a parameter, and other routes are also linear in the roster |
| Make every route copy what it needs, and compute outside the lock | Not built: the registry is mutable, and the flood would still fill the HTTP threads |
| **Queue each credential's queries, and bound their share of the lock** | Chosen. It covers every route |

`QueryScheduler` runs one query per credential at a time. After 0.4 s of CPU time under the lock, the busy credentials share a fifth of it. It charges CPU time, because elapsed time would charge a client for a pause of the replica.

**Test.** `QueryFloodTest`, and the tester's script.

**Cost.** One more hand-over between threads per query. A single query still holds the lock for as long as it computes.

**Its tester** saw a run starve under a flood of `/metrics`, once and on a loaded machine. Scrapes now take the same scheduler, by client address.
