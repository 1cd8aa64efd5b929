# 0709: The nearest power is not the plan that continues the day

**Found.** The random histories with new forecasts. Ending an opt-out repeated a load, an amendment skipped usable reserved plans, and others moved the load of a
final night.

**Cause.** Reserved plans are not aligned with the slots that are fixed after their submission. Their nearest candidate by power could have its load on the wrong side,
and equal energy after midnight was taken for an equal night.

**Fix.** Named loads rank before power when no candidate has the served power. A reserved plan must not move a load across any slot of a final night.

**Test.** `ElapsedSlotsTest.endingAnOptOutOfReservedPlansRepeatsNoLoad`, `anAmendmentSkipsReservedPlansThatMoveTheLoadOfAFinalNight` and
`RevisedSetpointsTest.anAmendmentTakesTheReservedPlanWhoseLoadIsYetToRun`.
