# Any amendment cleared peak_raised

**Found by** a model tester.

**Symptom.** A price run raised the peak after midnight from 131 to 619 kW. After a rolling amendment that moved nobody, the warning and the gauge were gone.

**Cause.** The lookahead was compared with the run's own round 0.

**Fix.** It is compared with round 0 of the date's first run.

**Test.** `BaselinesTest.aRollingAmendmentKeepsTheWarningOfARaisedPeakAfterMidnight`.
