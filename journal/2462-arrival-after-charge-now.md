# 2462: MQTT dropped an arrival after charge_now

Found by a model tester.

- **Symptom:** A bare `plugged_in` after a `charge_now` for an absent car was `repeated`, and the car got 0 of 20 kWh.
- **Cause:** `charge_now` gives the session the state `plugged_in`, and only that state was compared.
- **Fix:** `plugged_in` is `repeated` only if the car is known to be plugged in.
- **Test:** `MqttCommandsTest.anArrivalAfterAChargeNowOfAnAbsentCarIsANewEvent`.
- **Cost:** Not measured; one lookup per repeated command.
