# 0920: A change that both days make was counted twice

**Found.** Model testers of the host's fixes and of the clients. Tomorrow's plans moved or cancelled a night charge, and a revision or an amendment of today then
moved it too. The instruction had -3,300 W at the old time, and twice the charge at the new one.

**The rule.** In each slot, the served power is the forecast of one plan plus the served setpoints, and each load runs once. A request that cannot be
applied that way is refused with its cause. Entries 0920-0928 all restore this rule.

**Cause.** Setpoints were carried over per plan, but the power by one difference for all plans.

**Fix.** `RepeatedChangeFinder` computes, per plan, the part of the difference that does not reach its setpoints, and the carry-over omits it. Without setpoints, only
a plan that has no room for the old load counts as having moved it.

| option | verdict |
| --- | --- |
| One correction for all plans | Wrong if one candidate keeps the load and another moves it |
| Ignore today's changes of any device that tomorrow has moved | A later request to charge earlier would be dropped. Only a repetition of a candidate's move is ignored |
| Drop the power wherever both days run the device | The search would prefer a candidate whose own run collides with the carried one. Its power keeps both, and its test is expected to fail |

**Cost.** One more optional field in the unreleased part of `CarryOver`. Each change of the previous day's loads parses all of tomorrow's payloads.

**Test.** `NightRevisionsTest` (18 of its 24 seeds failed before these entries), `CarriedChangesTest` and `RevisedSetpointsTest.aNightChargeThatBothDaysMoveIsCountedOnce`.
