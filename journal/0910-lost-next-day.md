# 0910: Two effects of a lost result for the next day

**Found.** After [0900](0900-version-in-force.md), six of 2,000 random histories with the seeds 6000-6999 failed.

| seed | cause | fix |
| --- | --- | --- |
| faults 6604 | The loss released today's night, and an opted-out home moved there. Tomorrow's stored plans lacked that load for up to 10 minutes | The release is followed by the carry-over |
| new forecasts 6617 | Plans that ended at midnight had taken the final night. An opt-out aligned them again without it, so its end did not return to the selection | A new alignment keeps that night |
| new forecasts 6465, 6871 | The model committed a plan that repeats an elapsed load in the frozen slot, which no member offers | Model |
| new forecasts 6784 | The model gave a lost run's key to the next run, and an old disk kept the lost one | Model |
| new forecasts 6543 | A backup has no setpoints, so a revision until midnight leaves its night load in tomorrow's plans. The inputs are as ambiguous as in [0711](0711-shorter-revision-without-setpoints.md) | None. The model omits that request |

Seed 7330 of the faults then showed an old disk that did not notice its age, because a lost run had had the token of a later one. Only a lost run that opened later now counts as knowing a token.

**Test.** `HomeScheduleTest.historiesWithReservedPlansAndLateOrLostRunsHold`. `aShorterRevisionRemovesTheNightLoadOfABackup` is expected to fail.
