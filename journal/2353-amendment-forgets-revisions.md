# An amendment forgot revised homes that were offline (W5)

**Found by** a model tester.

**Symptom.** A result had a `revised_count` of 20. Those homes disconnected, and the amendment reported none.

**Cause.** An amendment inherited the base's conditions, but not what backups had said since.

**Fix.** It [inherits the latest deviations](2350-waiting-table.md).

**Test.** `WaitingReportTest.anAmendmentKeepsTheRevisedHomesThatAreOffline`.
