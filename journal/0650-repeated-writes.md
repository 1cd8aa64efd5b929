# A14, E12: a delayed or repeated write

**Found by** a model tester of the ledger. A follower was paused with a request in its socket buffer. The CLI repeated the request
elsewhere, the operator made a second change, and the resumed follower applied the first again: a 300 kW limit went back to 500 kW, a
schedule vanished, a re-enrolled home was removed. After a lost response, four applied commands exited with 2.

**Cause.** Each route derived a command from the state at the time that it ran. The commands were idempotent, but a repeated
*request* gave a new command. Only `POST /v1/runs` read the key.

**Fix.** Every operator's change is a `Command.Write` with an id, which `WriteRequest` derives from the token, key, route and body. The
state machine keeps each id's outcome (`WriteOutcomes`) and checks it before anything else. A route that refuses first asks whether
an earlier attempt was applied, since that can be the reason for the refusal.

| question | options | choice |
| --- | --- | --- |
| A retry is refused, and the delayed first attempt succeeds later | Store every refusal; store none; store those of retries | Storing all would break a program that repeats `POST /v1/runs` with one key while it gets 409. Storing none lets `enroll remove` exit with 2 and remove the home later. So the client marks a retry |
| Expiry | By time; by count | By count. One fast clock must not delete anything (A17) |
| A repeated invitation must return tokens, but only hashes are stored | New tokens per attempt; store tokens; derive them | New tokens leave pending invitations that outlive a revocation. They are derived from the request, the bearer token and the CA key, so neither the ledger's data nor a revoked token gives them |
| A refusal's message | Store it; store a bit | A bit. Messages name homes, which must be erasable |
| A restore | Keep the outcomes; discard them | Discard. The same key opened an abandoned run again before, and still does |

**Not covered.** A client that sends no key, or gives up, has a request of unknown outcome, which may take effect later.

**Tests.** `RepeatedWriteTest` repeats every write route after a lost response, and after all later changes and a restart; 8 of its 10
cases failed before. `WriteOutcomesTest` covers the bound.

**Cost.** About 8 bytes per change in a snapshot, for at most 100,000 changes. A refusal takes one more log entry.
