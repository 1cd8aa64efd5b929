# 2463: A missed charge_now without a session was not made up over MQTT

Found by a model tester.

- **Symptom:** A charge on a day without sessions was not made up once its planned end had passed. The tester showed it with OCPP, and read the same condition in the MQTT code.
- **Cause:** Gaps were reported only for a device with a session by the end of tomorrow.
- **Fix:** They are reported for every car and appliance.
- **Test:** `MissedRunsTest.aChargeWithoutASessionIsMadeUp`.
- **Cost:** Not measured; one more read of the plans per gap and such device.
