# 2271: A refused event took effect, and a new one was dropped

A model tester's `skip` got 507 on a nearly full disk, and cancelled the charge in the next slot. The small device file had been stored before the plans failed. It is now restored; if that fails too, the response says that the change is stored.
Test: `DeviceRevisionsTest.anEventWhosePlansCannotBeStoredChangesNothing`.

The same tester's car returned from a drive and stated the same 11 kWh over MQTT, which answered `repeated`. It compared only with the session. A stated energy now repeats only the log's latest event.
Test: `MqttCommandsTest.theSameEnergyAfterADriveIsANewEvent`.
