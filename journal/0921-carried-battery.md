# 0921: A battery's change reached the next day's power

**Found.** A model tester of the host's fixes. Today's revision discharged at 02:00. Tomorrow's power fell, but its `P_batt` stayed 0.

**Cause.** The carry-over took the difference of the grid power, although tomorrow plans its battery anew.

**Fix.** The difference omits the battery and the curtailment if tomorrow's plans have such setpoints. The carry-over therefore stores all power series, also those that are 0.
`VersionRestorer` first rebuilds it from the previous day's candidates, for up to 2,048 pairs of plans.

**Not chosen.** Adding the change to tomorrow's `P_batt` could exceed the battery's power or charge.

**Limit.** Plans that 25b67d8 stored beside an instruction have no record of its battery, and keep their digest.

**Test.** `RevisedSetpointsTest.aCarriedBatteryChangeAgreesWithItsSetpoint` and `CarriedChangesTest.aChargeThatMovesWithTheBatteryMovesInThePowerAndIsRestored`.
