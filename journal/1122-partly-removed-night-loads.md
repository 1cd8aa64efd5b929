# 1122: A partly removed night load kept its whole setpoint

**Found.** A model tester of entries 0920-0931. Tomorrow's plan cancelled a charge and had a boiler during its low last step. The whole charge ran uncounted.

**Cause.** A device's run was dropped as a whole or not at all.

**Fix.** `CarriedLoads` returns slots. If a run's main slots are gone, each lower slot decides for itself.

**What failed.** The first version also dropped any other slot whose power was too low for the load. A model tester showed that an hourly plan with a lower forecast then lost a load's
last quarter hour, and a plan with an unnamed battery the hour that the battery supplies. That part is undone.

**No fix exists** for a shortened run without a setpoint: `aPlanThatShortensAChargeKeepsOnlyTheRest` and `aBatteryWithoutASetpointMaySupplyPartOfACharge` send the same requests, and 25b67d8 gets the second right.
For plans that precede today's ([1120](1120-missing-power-of-preceding-plans.md)), taking a missing part for the whole load was built and dropped, since it doubles the power beside such a battery.

**Cost.** The low step under the boiler still runs: that plan equals one that keeps only this step. Its power is counted.

**Test.** `CarriedChangesTest.aCancelledChargeIsSwitchedOffIfAnotherLoadOverlapsItsLastStep` and `aPlanThatRemovesOnlyThePeakOfAChargeSwitchesItOff`.
