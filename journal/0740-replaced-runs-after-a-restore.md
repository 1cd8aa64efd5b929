# A restore made replaced runs current again

**Found by** a model tester of the operator's tools. After a restore had abandoned run 3, run 1 had no `replaced_by`, and `status` listed it as current.

**Cause.** The replacement was the date's result, which an abandoned run hides.

**Fix.** It is the date's newest final run.

**Test.** `RunHistoryTest.keepsARunReplacedAfterARestoreHasAbandonedALaterOne`, which failed before. **Cost:** none.
