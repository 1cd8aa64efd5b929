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
