# 2753: A run was lost with a broker that died silently

**Found** by a model tester. The broker's machine hung 40 s before a boiler's run. The keep-alive noticed that after 112 s, so the host took the start as published, and never made the run up.

**Cause.** A publication counted once it was written to the socket.

**Fix.** After each switch the host sends a request without an effect (an `UNSUBSCRIBE`). If the connection ends before the answer, the publications since the switch are taken back, and become a gap like any other.
QoS 1 for the states would do the same, but the client can send them again after a reconnection, when they are outdated. Counting a switch only after the answer would repeat a run after a kill, so the time is still stored first.

**Left.** A host that is killed while the broker hangs keeps the start as published.

**Test.** `MqttStallTest.aRunIsMadeUpUnlessTheBrokerHasReceivedItsStart`, with a stopped Mosquitto, failed before. **Cost:** two small packets per switch.
