# 0512: A change applies to the plans of every run (B8)

**Found.** A model tester of the household interfaces. With reserved plans stored, ending an opt-out lost the committed plan, and a carry-over did not
reach the open run.

**Cause.** Only the newest version was revised, and an opt-out removed its reservation.

**Fix.** `PlanStore.revisePlans` revises the latest version of each run, and writes them in one segment.

**Test.** `RevisedPlansTest.endingAnOptOutReturnsToTheCommittedPlanBesideReservedOnes` and `anOpenRunGetsTheCarryOverBesideReservedPlans`.
