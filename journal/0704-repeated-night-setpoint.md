# 0704: A setpoint that the next day repeats did not move

**Found.** A model tester of the clients. An amendment moved a night charge that the next day's payload also named, and the car charged twice.

**Cause.** The carry-over changed only the power.

**Fix.** It stores the included setpoints, and applies their change wherever the plan repeats one.

**Test.** `RevisedSetpointsTest.aSetpointThatTheNextDayRepeatsMovesWithItsLoad`.
