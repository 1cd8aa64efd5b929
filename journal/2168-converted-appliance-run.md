# 2168: The upgrade lengthened a running appliance's run

**Found by** a model tester of the upgrade. A boiler with `charge_now` during its run got 7 kWh instead of 4 after the upgrade from d1a85489.

**Cause.** That release stored the rest of the run from the event on. The log counts an appliance by its whole duration, from the session's start.

**Fix.** The converted session counts from when the run began.

**Test.** `DeviceLogTest.format6CountsWhatAnApplianceHadRunBeforeAnEvent`.
