# A revision of frozen slots was not reported (W6)

**Found by** a model tester.

**Symptom.** A car began to charge within the lead time. Its instruction differed from the total for an hour, and the home was `selected`.

**Cause.** One flag meant both "can update" and "is reported".

**Fix.** Such a home has an [uncountable deviation](2350-waiting-table.md): it is reported, can still move, and triggers no amendment. A poll compares the frozen slots that had not elapsed when the run opened.

**Test.** `WaitingReportTest.aRevisionOfFrozenSlotsIsReportedAndAsksForNoAmendment`. The simulator's `WaitingChecker` now requires it of every final run.
