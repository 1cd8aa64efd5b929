# 0927: Setpoints with one value per step were read from midnight

**Found.** A model tester of the clients. The setpoints of a 36-hour plan from 14:00 applied 14 hours early, and those of 48 hours in 30-minute steps at half the time.

**Cause.** The power was cropped or resampled, but the array was not, and its length still made it a series.

**Fix.** `Setpoints.resamplePayload` gives such an array the slots of the power. An array that was never read as a series stays as it is.

**Cost.** The converted array is also the one that the payload returns.

**Test.** `RollingPlansTest.setpointsWithOneValuePerStepFollowThePower`.
