# 0515: A selection does not depend on the order of versions (A10)

**Found.** A model tester who checked clients' histories. A final round's `plan` became `estimate` when the home submitted its earlier plans again.

**Cause.** The shift's plan set was searched only while it was newer than the anchor's.

**Fix.** Both are always searched, the shift's first.

**Test.** `HostHistoryTest.aRevisedCandidateStaysCountedWhenTheEarlierPlansAreSubmittedAgain`.
