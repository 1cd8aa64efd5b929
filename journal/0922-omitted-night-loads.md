# 0922: A shorter revision ran a night load twice

**Found.** Model testers; see [0705](0705-new-load-in-a-final-night.md) and [0711](0711-shorter-revision-without-setpoints.md). A revision until midnight moved a night
charge into the evening, and the next day kept it: because it was final, or because no setpoint named the load.

**Cause.** Omitted slots were never compared. A move and a second run are the same request, so no result is right for both.

**Fix.** `OmittedLoadCheck` refuses such a request, and says how to state either intent. It compares with what the next day would serve afterwards, so a load that
the carry-over or that day's plans remove is no conflict. Unlike the undone check of 0705, it accepts a longer evening run.

The random revisions found a related bug. Without setpoints, a shorter revision dropped an earlier move within the night, so the load returned to its old time. That change now stays, as in 25b67d8.

**Cost.** A home that means a second, similar run must extend its plan.

**Test.** `RevisedSetpointsTest.aRevisionThatEndsAtMidnightCannotTakeTheLoadOfAFinalNight`, `RevisedPlansTest.aRevisionWithoutSetpointsMustCoverTheNightChargeThatItMoves`,
`RollingPlansTest` and `CarriedChangesTest.aShorterRevisionWithoutSetpointsKeepsTheNewTimeOfANightCharge`.
