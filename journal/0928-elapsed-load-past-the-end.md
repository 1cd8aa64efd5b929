# 0928: A longer revision repeated an elapsed load after midnight

**Found.** A model tester of the clients. Without setpoints, a 36-hour revision of 24-hour plans moved a finished charge to 03:00 tomorrow, and got 200.

**Cause.** `MovedEnergy` cropped the plan to the instruction's length.

**Fix.** Until noon, the slots past that end are compared with the plan's own morning.

**Test.** `RollingPlansTest.aLongerRevisionWithoutSetpointsCannotRepeatAnElapsedLoad`.
