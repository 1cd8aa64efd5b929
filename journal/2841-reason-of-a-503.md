# A 503 omitted the replica's reason

**Found by** a model tester. With one replica started, `/health` and queries advised to start a majority, although every voter had to start.

**Cause.** `LedgerUpgrade` wraps a barrier's refusal in a `CompletionException`, which `Ledger` did not unwrap.

**Fix.** `Ledger` unwraps it. `/health` needs no token, so refusals contain no file path: a blocked recovery names its directory only in the log, and a failed replica refers to its log. Refusals do name the Raft addresses of missing replicas.

**Tests.** `RecoveryTest.ledgerRefusalsGiveTheReasonWithoutTheDataDirectory` failed without the fix. `ProcessFaultTest` checks a failed replica's refusal for paths. The tester's script passes.

**Cost.** A failed replica's refusal no longer quotes the error; its log does.
