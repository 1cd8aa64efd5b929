# 0506: Counted plans stay after they are submitted again (B14)

**Found.** A model tester of the household interfaces. After a lost disk, the next opt-out deleted the resubmitted plans, and `/selection` gave 409
again.

**Cause.** Only a member's reply pinned a version.

**Fix.** Before each change, `PlanEditor` pins the versions that a known round counts, and a disconnected host also a date's only version. A member
pins the set that its token already names.

**Test.** `RevisedPlansTest.anOptOutKeepsCountedPlansThatWereSubmittedAgain`.
