# 0931: Plans that preceded a night load cancelled it

**Found.** A model tester of the upgrade. Under 25b67d8, a longer revision added a night charge after tomorrow's plans were stored. The upgrade switched it off.

**Cause.** Such plans are assumed to include today's default plan, so their lower power passed for a removal.

**Fix.** The carry-over records that assumption, and then keeps each setpoint. The power stays as a run has counted it.

**Test.** `CarriedChangesTest.plansThatPrecedeANightChargeHaveNotCancelledIt`.
