# 2153: The upgrade moved a frozen night's setpoint (R8)

**Found by** a model tester. After the upgrade from 61810fa6, 79 of 96 homes that had revised a day after the next date's result charged hours away from their counted power.

**Cause.** That release accepted such a revision, and served the frozen night's power and setpoints in place of the stated ones. The conversion kept each candidate's derived power, but its stated setpoints.

**Fix.** In a frozen night, a candidate with the instruction's power also gets the instruction's setpoints.

**Test.** `ConvertedNightTest` has data directories from seeded two-day histories that 61810fa6 wrote, with its schedule. Of 300, 22 differed after the conversion before the fix, and none after it. The fixture keeps 40.

**Not done.** A home that d1a85489 has already converted is not repaired: the earlier data is gone, and the stored plan looks like one whose setpoint the member misplaced. It affects only the night after that upgrade.
