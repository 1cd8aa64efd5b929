# A10: `offset_count` became 0 after 35 days

**Found by** a model tester of the ledger. A final run with 20 estimates reported none, and no warning, once its selections were discarded.

**Cause.** Every count was derived from the per-agent attendance on each read.

**Fix.** Retention stores the counts by condition, status and zone before it discards the agents. A run in which all homes were selected stores nothing.
`status_counts` stays empty past retention, as documented. Counts that an earlier release has discarded are lost.

**Test.** `RunHistoryTest.keepsTheCountsOfAFinalRunPastRetention`.

**Cost.** 28 integers per old run, and one per zone.
