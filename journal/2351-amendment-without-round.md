# An amendment without a round listed uncounted homes as selected (W3)

**Found by** a model tester.

**Symptom.** 50 homes revised. The amendment opened their update, and ended before its first round. All were `selected`.

**Cause.** Polls had committed tokens only from round 0 on, so a home answered about its uncommitted update. The last write of the attendance was also skipped while another was in flight.

**Fix.** An amendment's polls have the inherited tokens, and the last write follows the one in flight. See [the design](2350-waiting-table.md).

**Test.** `WaitingReportTest.anAmendmentThatEndsBeforeItsFirstRoundReportsTheHomesOfItsUpdate`, and its seeded histories. The order of the last write has no test of its own.
