# E9, E10: a reopened run was blamed on a restore, and lowered the UFTP revision

**Found by** model testers of the operator's tools and of the ledger.

**Causes.** New inputs abandon a joining run and open another with its id. A query by date took the abandoned one for the work of a restore.
And the new run follows later runs of its date, so it could replace a result with a higher number in its id.

**Fixes.** The query ignores a run whose id has passed on. A run has a `revision`, which counts the changes of id in the date's order of opening; it equals the
id's number unless runs have overtaken each other. Refusing to reopen such a run would have refused valid inputs and grids.

**Tests.** `RunHistoryTest.blamesNoRestoreForAReopenedRun` and `raisesTheRevisionOfARunThatOpensAgainAfterALaterOne`.

**Cost.** One more field in the API.
