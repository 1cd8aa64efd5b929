# 1122: A partly removed night load kept its whole setpoint

**Found.** A model tester of entries 0920-0931. Tomorrow's plan cancelled a charge and had a boiler during its low last step. The whole charge ran uncounted. So did the removed part of a shortened charge.

**Cause.** A device's run was dropped as a whole or not at all.

**Fix.** `CarriedLoads` returns slots. If a run's main slots are gone, each lower slot decides for itself. Otherwise the slots go whose power is too low for the load.

**Not chosen.** Without the condition that no nearby slot has risen, an hourly plan would cut the first quarter hour off a charge from 02:45.

**Cost.** The low step under the boiler still runs: that plan equals one that keeps only this step. Its power is counted.

**Test.** `CarriedChangesTest.aCancelledChargeIsSwitchedOffIfAnotherLoadOverlapsItsLastStep`, `aPlanThatRemovesOnlyThePeakOfAChargeSwitchesItOff` and `aPlanThatShortensAChargeKeepsOnlyTheRest`.
