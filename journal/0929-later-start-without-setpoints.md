# 0929: A later plan without setpoints deleted those before its start

**Found.** A model tester of the clients. A revision from 23:00 without a payload kept the power of a charge at 21:00, but not its setpoint.

**Cause.** Omitted slots were filled in the payload's series, and a payload without series is never changed.

**Fix.** The version stores how many slots were omitted, and reads their setpoints from the instruction that it replaced.

Beside a final night, such a plan also got the setpoint 0 for the rest of its day. Those slots now have none.

**Test.** `aPlanWithoutSetpointsGetsNoneBeforeAFinalNight` and `RollingPlansTest.aLaterPlanWithoutSetpointsKeepsThoseBeforeItsStart`.
