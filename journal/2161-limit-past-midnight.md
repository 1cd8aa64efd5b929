# 2161: A node's curve that passed midnight hid the next date's

**Found by** a model tester. A limit from 17:00 to 01:00 hid the next date's 60 kW from 02:00. The node drew 126 kW, reported as met.

**Cause.** The CLI padded such a curve to 48 hours, with blanks or with the day's own morning, and the ledger preferred a date's own curve wherever it had a slot.

**Fix.** The ledger takes the stricter of both dates' limits, which also covers the API. A node's load is no longer padded.

**Test.** `ReopenedRunTest.aLimitThatPassesMidnightDoesNotHideTheNextDates`, `NodeCurveOptionsTest.aLoadThatPassesMidnightEndsWithItsRows`.
