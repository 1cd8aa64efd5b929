# Homes stayed `waiting` after the round that counted them

**Found by** a simulator sweep. A round committed just before the run closed, and its homes stayed in `offset_count`.

**Cause.** The attendance followed in a separate entry, up to a second later.

**Fix.** A round names the homes whose latest plans it is the first to count, and the ledger clears their revision in the same entry. That also voids an attendance update from before it.

**Test.** `RepeatedBatchTest.theRoundThatCountsRevisionsEndsTheirWaiting`, which has 48 waiting homes without the fix. **Cost:** at most one bit per home and round.
