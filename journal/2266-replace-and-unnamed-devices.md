# 2266: `overlap=replace` stopped unnamed devices (M7)

A model tester replaced a car's night, and lost the next morning's boiler and heating. The planner read the instruction, which has zeros for the devices that the plans omit.
It now asks whether the plans name the device. Test: `DeviceRevisionsTest.aReplacementStopsOnlyTheDevicesThatItNames`.
