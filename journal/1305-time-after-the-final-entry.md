# `finalized_at` preceded a slow commit

**Problem.** The final entry is stamped before the disks sync it, so with a stalled majority a late run looked punctual. Journal 1213 shows that no entry can hold the time of its own commit.

**What that missed.** The field need not equal the commit's time; it must never precede it. A second entry, created after the first has been applied, gives such a time. Its own sync does not matter,
because the run is already final and its homes already follow it.

| option | verdict |
| --- | --- |
| `finalized_at` is null until the second entry | Clients of `state: final` would meet a null |
| Serve the first time, and correct it | A final run would change |
| The HTTP API commits the second entry before it answers | Chosen. The leader also sends it unasked, from a check every 50 ms |

**Cost.** One entry per run. If the quorum is lost between the two entries, the API responds 503 for final runs too, and `finalized_at` is the time of the quorum's return: a punctual run can then look late.
Ordering inside the ledger still uses the first time. Converted runs keep their stored time.

**Tests.** `StalledFinalEntryTest`, which was an expected failure, and `LedgerApiTest.finalizedAtFollowsASlowCommitInEveryResponse`.
