# 2460: An appliance on MQTT ran twice after a full disk

Found by a model tester.

- **Symptom:** A boiler ran while the disk was full, and ran again after a restart. The fix of 2390 had introduced this.
- **Cause:** Replacing `mqtt-published-until` needed a free block, so the next process read a stale time.
- **Fix:** The file is one sector, overwritten in place, and deleted if that fails. It also holds each unreported gap, so the time advances while a report fails, and two gaps no longer merge across a published run.
- **Test:** `MissedRunsTest.aRunThatIsPublishedWithAFullDiskIsNotRepeated`.
- **Cost:** A second write per gap. A host that stops within 2 s of publishing a start, and stays down for over a minute, can still repeat the run. Writing first would let a slow disk delay the states (2391).
