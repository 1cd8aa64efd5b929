# 2391: A stalled disk stopped all MQTT states

Found by a model tester.

- **Symptom:** At 18:01 HTTP had 7,400 W, and MQTT still 0 W.
- **Cause:** One thread stored readings and commands, and then published.
- **Fix:** The writes have their own thread.
- **Test:** `MqttStallTest`.
- **Cost:** One thread. A command's result appears up to 2 s later.
