# 0707: An upgrade from 0a661ae keeps its recommendation

**Found.** A model tester of the operator's tools; see [0528](0528-upgrade-without-a-record.md).

**Cause.** That release served a recommendation for revised plans, and later ones serve the nearest plan.

**Fix.** Entry 0528 overlooked that the plan files name their release: only 0a661ae wrote format 4. A revision in that format keeps that release's rule until a
round counts it. The mark survives a carry-over and an opt-out.

**Limit.** If such plans passed through 25b67d8 before their delivery day ended, and the host is upgraded again on that day, they return to the recommendation.
The files of the two histories are equal.

**Test.** `ElapsedSlotsTest.anUpgradeKeepsTheInstructionOfAnEarlierRelease`.
