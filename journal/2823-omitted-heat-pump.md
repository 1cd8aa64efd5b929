# 2823: The schedule had 0 W for a heat pump that submitted plans omit

- **Found by** a model tester. `power_watts` and the device's MQTT state were fixed before.
- **Cause:** an instruction switches off each deferrable load that its plans no longer name.
- **Fix:** the slots leave out such a heat pump's zeros, those of elapsed pauses included.
- **Test:** `DeviceRevisionsTest.aHeatPumpThatSubmittedPlansDoNotName...`. **Cost:** a look-up of the devices per read; not timed.
