# D14: a restarting replica accepted a revoked token

**Found by** a model tester of the ledger. While a replica replayed its log or waited for the others, the revoked token of `init` read results.

**Cause.** Final runs, `/v1/replicas` and the fault routes checked tokens in the local state, which at a start is the initial registry
or an old snapshot. A paused or lagging follower had the same window.

**Fix.** These reads are linearizable like all others. The local state serves only after no quorum has responded, and only at a replica
that has caught up once since its start. The fault routes keep the local check, but need that too.

**Test.** `LedgerApiTest.acceptsNoTokenBetweenARestartAndTheFirstQuorum`, which failed before.

**Cost.** A read of a final run takes a read barrier, and without a quorum it waits for that barrier's timeout of 3 s. If every running
replica has restarted without a quorum, `status` prints each one's reason from its 503 instead of the table, and `export --run` fails.
