# 2701: Queries that passed the scheduler (X3's rest)

**Found by** a model tester (`GET /v1/runs` held the ledger's lock for 2 s with 107 runs), and by reading every read route.

**Cause.** [2152](2152-queries-starved-the-coordinator.md) bounds a credential's share of the lock, but not one query's time under it, and nothing after it.
The list of a run's homes takes the lock once per row on an HTTP thread, and each response's JSON was built there too. So 1,000 connections built 1,000 lists at once.

**Fix.** A query can have steps, between which the lock is free; the lists of runs and of delivery days read one item per step.
A credential's responses are built in the same queue, before its next query, and get about half a core.
A list of runs with over 200,000 grid nodes in all gets 400 and names the filters, because a response is built in memory: a year with 2,000 transformers would be several hundred MB.

**Tests.** `QueryFloodTest`.

**Cost.** The items of a list are read at slightly different times, each after the request began. While one credential exports a long list, its other requests wait.

**Measured** with 10,000 stand-ins, one replica and the client on three cores. A warm run of 12 iterations took 4.5-6.3 s alone. Under 1,000 connections it took 6.1 s (the list of homes), 3.5 s (`/v1/versions`) and 4.6 s (`/v1/runs`), and another client's slowest query 0.08 s.
A route without work under the lock got about 2,700 answers a second from a slow client, so each request now also costs its credential 1 ms (2 ms in that measurement).
A tester found that the limit on nodes refused `export --date`, so a list of one date is exempt.
