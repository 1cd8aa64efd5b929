# 2614: Plans for the car alone switched a heat pump off

Found by a model tester.

- **Cause:** An instruction has zeros for a deferrable load that later plans do not name, and the device's state served them.
- **Fix:** Such a heat pump has no `power_watts`, so MQTT reports it as unavailable instead of 0 W.
- **Test:** `DeviceRevisionsTest.aHeatPumpThatSubmittedPlansDoNotNameHasNoSetpoint`, which failed without the fix.
- **Open:** The schedule's `setpoints` still have those zeros, since a curve does not know the types of devices.
