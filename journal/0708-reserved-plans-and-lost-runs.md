# 0708: A lost or late run switched between reserved and earlier plans

**Found.** The random histories, once they modeled the version in force, and independently a model tester of the clients. The car charged twice.

**Cause.** The run in force decides which reservations apply. When a restore lost it, or the host learned it late, the other version was taken unchecked.

**Fix.** `InstructionFinder.keepServedVersion` leaves a version only for one that continues the elapsed slots.

**Test.** `ElapsedSlotsTest.aLostAmendmentKeepsReservedPlansWhoseLoadHasRun` and `aLostFirstRunSkipsReservedPlansThatRepeatAnElapsedLoad`.
