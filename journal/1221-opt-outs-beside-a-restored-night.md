# 1221: Two gaps of the restored night

**Found by** a model that wrote variants of the two cases of [1128](1128-restored-final-night.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A disconnected new disk got both days' plans and an opt-out of tomorrow. The night had 8,000 W for 4,000 W once it connected | An opt-out changes the digest, so the plans did not match the counted ones | They are compared with and without an opt-out |
| If yesterday's selection had a night load too, an opt-out before the same plans still left the setpoint at the default plan's time | That load gave the backup a series, so it seemed to have setpoints | Only a series that covers the day counts |

**Cost.** Two digests instead of one when a disk first learns such a round.

**Tests.** `ResubmittedPlansTest.anOfflineOptOutOfTheNextDayKeepsTheNight` and `anOptOutKeepsTheSetpointOfTheNightAfterALoadOfThePreviousDay`, both seen failing.
