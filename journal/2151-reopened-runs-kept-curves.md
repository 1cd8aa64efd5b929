# 2151: Reopened runs kept all curves (X1)

**Found by** a model tester. 288 calls of `inputs set --node` on 2,000 transformers, while the date's run was open, exhausted the heap of all replicas, also after a restart.

**Cause.** Each call abandons the joining run and opens another. The abandoned record kept its own copy of all nodes' curves, 7 MB, for good. Each lookup by id also scanned all records, once per abandoned record.

**Fix.** Runs share equal nodes through a weak interner, so amendments and dry runs cost only their changed nodes. An abandoned run drops its curves, and a replaced opening is deleted after ten minutes.
It is not deleted at once, because its coordinator may still name its key. The frozen state machine of format 7 got only the interner, which changes no snapshot: a ledger that is already in that state replays its log in little memory.

**Test.** `ReopenedRunTest`; both cases failed before.

**Left.** Each result still keeps its distinct curves and two rounds' zone totals in the heap for good.
