# 0702: Named loads are compared by their setpoints

**Found.** Model testers of the host's fixes and of the clients. A revision repeated or erased a load that solar power or a battery had covered, or swapped
two devices of equal power. The random histories added a series that was longer than its cropped plan, and the plan of a backup.

**Cause.** Only the imported power was compared with the instruction. Plans of equal power and the plan of a backup skipped the comparison.

**Fix.** `MovedEnergy` compares each `P_deferrable*` series on all those paths and for reserved plans. While every device keeps its energy, the rest of the
power is a forecast of any size.

| option | verdict |
| --- | --- |
| Compare only named loads | Plans without setpoints would lose the refusal of B5 |
| Refuse any change of elapsed energy | Refuses every whole-day plan with a new forecast |
| Count exported power | A load that moves under solar power and a shifted solar forecast are the same request |
| Ignore the power whenever loads are named | Built. An instruction that continues a backup has no elapsed setpoints, so the power must still count when a device gains energy |
| Take equal power with zero setpoints for an omitted slot | Built. It hides a load that a battery supplied, so the parser now reports the omitted slots |

**Limit.** The median rule of [0509](0509-energy-in-fixed-slots.md) stays for plans without setpoints. Their power cannot tell a load from a forecast.

**Test.** `RevisedSetpointsTest`, and `ElapsedSlotsTest.theBackupsPlanCannotReplaceARevisionWhoseLoadHasRun`.
