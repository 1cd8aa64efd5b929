# 0528: An upgrade from 0a661ae has no record of the past

**Found.** A model tester of the operator's tools. Homes that had revised after the result followed a recommendation under 0a661ae. After an upgrade
at 16:00 they followed the nearest plan, whose charge had passed.

**Not fixed.** 25b67d8 serves the nearest plan from the same files, and nothing on the disk tells which release served the morning. Either guess
repeats or loses a load for the other release's homes. From [0500](0500-served-instructions.md) on, an upgrade continues the record.

**Test.** `ElapsedSlotsTest.anUpgradeKeepsTheRecommendationOfAnEarlierRelease` is expected to fail.
