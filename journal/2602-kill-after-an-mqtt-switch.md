# 2602: A kill within 2 s of an MQTT switch repeated the run

Found by a model tester (journal 2460).

- **Cause:** The time of a switch was stored by another thread, after its publication.
- **Fix:** A poll reads all states, stores the time if a device has switched, and then publishes. A stalled disk delays one poll by at most 5 s.
- **Test:** `MissedRunsTest.aRunIsNotRepeatedAfterAKillBetweenItsPublicationAndTheWrite` is no longer expected to fail.
- **Cost:** A switch waits for one synchronous write. No order makes both steps atomic: a kill between them now leaves a run unpublished that counts as delivered, which `unverified_kwh` shows. That window is one write instead of 2 s.
