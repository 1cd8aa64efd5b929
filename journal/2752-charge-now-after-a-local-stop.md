# 2752: MQTT dropped `charge_now` after a stop at the charger

**Found** by a model tester. After `charge_now`, the charger's stop button and `charge_now` again, MQTT answered `repeated`. The car had 3.6 of 20 kWh. A bare `charge_now` during one of 2 kWh was dropped too, although HTTP extends it.

**Cause.** The test for a repetition looked only at the session, which a local stop does not change, and took any running `charge_now` for the same request.

**Fix.** A `charge_now` is a repetition only if it equals the device's latest event, and the charger is not stopped.

**Tests.** `ChargerCommandsTest` and `MqttCommandsTest.aBareChargeNowExtendsAPartialCharge` failed before. **Cost:** one lookup per command; not timed.
