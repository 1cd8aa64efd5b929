# 0507: Plans for the next run have no effect on this one (B15)

**Found.** A model tester of the household interfaces. They took effect with `?next_run=True`, with a misspelled name, or if only their setpoints
differed.

**Cause.** The route compared one spelling and ignored the rest. `findVersion` took the newest version of equal power.

**Fix.** The routes that change plans, and `/schedule`, refuse unknown parameters and values. `findVersion` prefers the versions that the run may use.
A third cause, the opening time of a reopened run, is the ledger's.

**Test.** `RevisedPlansTest.plansForTheNextRunAreReservedOrRefused` and `reservedPlansOfEqualPowerChangeNoSetpoint`.
