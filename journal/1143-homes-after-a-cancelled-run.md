# `homes` failed after a cancelled run

**Found by** a model tester, as a lead. Without `--date`, the command took the newest run even if that was cancelled, and exited with 2.

**Cause.** Journal 0940 skipped such runs only in the lookup by date.

**Fix.** The other lookup skips them too, with a doubling `limit`, so that it does not list all runs.

**Test.** `ExportCommandTest.listsTheHomesOfTheRunBeforeACancelledOne`, which failed before. **Cost:** none.
