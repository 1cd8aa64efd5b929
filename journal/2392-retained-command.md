# 2392: The manual misdescribed retained commands

Found by a model tester.

- **Symptom:** A command with the retain flag applied, although the page said that retained commands are refused.
- **Cause:** A broker clears the flag for a live subscriber. The refusal exists for copies of unknown age, and a live command is not one.
- **Fix:** The page now says which copy is refused. Refusing the live one would need MQTT 5, and would break senders that work today.
- **Test:** `MqttDevicesIT` already required that it applies once, and that its copy is refused after a restart.
- **Cost:** None.
