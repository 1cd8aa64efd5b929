# 2551: A lower limit above a cap stopped the scheduled run

**Found by** a model tester, from the code.

**Cause.** The schedule had a lower limit, and a run by hand committed a cap below it. The scheduled run inherited the cap, its limits contradicted each other, and it never opened.

**Fix.** A committed cap stays, so the scheduled run has no lower limit in those slots, and warns with `lower_limit_lifted`. Lowering the limit to the cap instead would leave a range of zero width, which no total meets.
A request by hand with both is still refused, since the operator can correct it.

**Test.** `CapHistoryTest.aCapBelowTheScheduledLowerLimitDoesNotStopTheScheduledRun` failed before.
