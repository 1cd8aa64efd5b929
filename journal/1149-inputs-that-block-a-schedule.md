# Stored prices blocked `schedule set`

**Found by** a model tester of the operator's tools. After `inputs set --prices` and a manual run, a schedule with the default cost was refused with the advice to name the inputs' cost. That was refused too, because the run had started.

**Cause.** The schedule demanded a change of inputs that are fixed.

**Fix.** It skips that check for a date whose run has started. The scheduled amendment of that date keeps the stored prices, which its result has used.

**Test.** `DailyInputsTest.acceptsAScheduleWithAnotherCostOnceTheStoredPricesAreFixed`, which failed before. **Cost:** none.
