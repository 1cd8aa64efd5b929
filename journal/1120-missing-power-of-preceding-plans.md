# 1120: A night load had a setpoint but no power

**Found.** A model tester of entries 0920-0931. Tomorrow's plans were stored before today's first plans, which charged at 02:00. Tomorrow's instruction had that setpoint at 300 W.

**Cause.** Such plans are assumed to include today's default plan. [0931](0931-plans-that-precede-a-load.md) kept the setpoint even if the power disproved that.

**Fix.** The rule that otherwise finds a removed load now finds a missing one, and the carry-over adds its power to that plan. Later changes are compared with the completed plans.

**Not chosen.** Dropping the setpoint loses the charge. One correction for all candidates doubles the power of one that has the load.

**Cost.** One field in the unreleased part of `CarryOver`. Plans that 25b67d8 stored keep their power, so that an upgrade changes no counted plan.

**Test.** `CarriedChangesTest.plansThatPrecedeANightChargeAgreeWithItsSetpoint` and the three tests after it.
