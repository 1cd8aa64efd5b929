# Late homes left offset_count when they disconnected (W4)

**Found by** a model tester.

**Symptom.** 10 late homes were waiting, disconnected, and the final `offset_count` was 0. Faulty homes left it too.

**Cause.** Only one pair of conditions kept a revision through a disconnection.

**Fix.** [A deviation is apart from the condition](2350-waiting-table.md). A faulty home keeps its status, and is in `offset_count`.

**Test.** `WaitingReportTest.lateHomesKeepWaitingWhenTheyDisconnect`, `AmendmentRoutesTest.anAmendmentKeepsTheRevisionsThatWereStatedBeforeAndAfterItOpened`.
