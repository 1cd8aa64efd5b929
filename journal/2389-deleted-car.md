# 2389: A deleted device was not switched off

Found by a model tester (O9).

- **Symptom:** Its charger became unlimited, and MQTT kept its last power.
- **Cause:** A deleted car looked like one that was never described, and MQTT only marked it unavailable.
- **Fix:** Its charger gets 0 A with a warning, and MQTT publishes 0 W first.
- **Test:** `ChargerFaultsTest.aDeletedCarIsSwitchedOff`, `MqttDevicesIT`.
- **Cost:** To charge without a description, the member must remove the charger from `ocpp.json` and its profile must expire.
