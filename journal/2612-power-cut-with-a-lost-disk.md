# 2612: A power cut that also lost the disk gave the car 0 kWh

Found by a model tester.

- **Cause:** A new record's silence began at the host's start, and unknown time counted as delivered.
- **Fix:** A stop after a boot, of a transaction that the record does not know, may have been at any time, so the session's elapsed energy is due again.
- **Test:** `ChargerEventsTest.aPowerCutThatLosesTheDiskIsMadeUp`, which failed for a stop that is stamped at the boot.
- **Cost:** What the car had drawn before the cut is planned twice.
