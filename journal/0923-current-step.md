# 0923: An EMHASS result that starts with its current step

**Found.** A model tester of the host's fixes. At 14:20, a result from 14:00 that starts or stops a device got 400. 25b67d8 accepted it.

**Cause.** The elapsed quarter of its first 30-minute step counted as a move into elapsed slots.

**Fix.** Plans whose first step has the current slot are not compared with the instruction's elapsed slots. Candidates are still compared with each other, as in 25b67d8.

**Cost.** A device that starts in that step misses its elapsed part, as it does within the current slot.

**Test.** `RollingPlansTest.anEmhassResultMayStartWithItsCurrentStep`.
