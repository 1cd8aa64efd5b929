# 0703: A night load that the next day removes

**Found.** Model testers of the host's fixes and of the clients. A load stayed on if it was cancelled beside a new forecast, halfway, or together with a
second device, or if its new time overlapped the old one.

**Cause.** The power had to fall by one device's load within 5%, in all its slots.

**Fix.** `CarriedLoads` judges only the slots in which the plan leaves the device off, and one device after the other. It takes the forecast's change
from the adjacent slots. When in doubt it keeps the setpoint.

**Why the power still decides.** Letting a setpoint of 0 cancel a load would need no inference. But the released EMHASS recipe sends 0 for a load that it
keeps, so every such car would stop. Letting only a nonzero setpoint change a load would leave no way to cancel one.

**What failed.** The first version compared the plan after its carry-over with the previous day's current instruction, and dropped any load without room.
A model tester showed that a battery's change then switched the car off. A removal is now a property of the submission: the carry-over stores the
setpoints of that time.

**Limit.** A battery without a `P_batt` setpoint that newly supplies three quarters of a load looks like its removal.

**Test.** `RevisedSetpointsTest`, from `aNightChargeMovesWithAnyForecast` to `aRunningNightChargeCanBeCancelled`.
