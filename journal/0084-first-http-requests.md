# Status 500 on the first requests after a restart

**Problem.** In the last check of 0082, two of about 131,000 calls got status 500, each within a second of a replica's
restart, at load averages of up to 60. A client does not fail over after a 500. Javalin 7.3.0 initializes its JSON mapper
and its servlet's configuration lazily and without synchronization, so concurrent first requests can throw.

| option | verdict |
| --- | --- |
| Initialize the mapper | Covers one of the two stack traces; the servlet's field is private |
| Serialize requests until one has finished | Adds a check to every request |
| **Also send one in-memory request before the connector opens** | Chosen |

Javalin's other lazy fields belong to one request, to route registration, or to features that Treeplan does not use.
The race is too rare for a test on real processes, so `HttpServerTest` checks only that the request has run.

## Independent check at 8e1fde2

All six clusters passed at the first attempt, with no status 500, at load averages of up to 24 on 32 cores. All 28
scenarios ran at 3,000 agents (seed 831: 39,830 calls, 759 rounds, worst gap 0.40%), and nine, including `FULL_DISKS` and
`KILL_ALL`, at 40,000 (seed 832: 24,116 calls, 238 rounds, 0.23%).
- **By reflection,** the mapper, `JavalinState.jsonMapper` and `JavalinServlet.servletContextConfig` were initialized after
  all 43 starts (12 of the host API, 28 of the ledger API). Without the listener none was, and the new test fails.
- `JavalinJettyServlet.servletContextConfig` stays uninitialized. Only a WebSocket request reads it, after setting status 404.
- A stress test was inconclusive: 3,000 starts with 8 concurrent first requests gave only status 200, even without the fix.
