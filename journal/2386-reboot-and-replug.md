# 2386: A reboot discarded a stated departure, and a replug was missed

Found by a model tester (O6).

- **Symptom:** One `Available` after a boot reset the session. The tester also showed a car that stayed uncharged after a replug during a disconnection.
- **Cause:** Each status became an event at once, whatever was queued behind it.
- **Fix:** The status applies after the queued messages, and `Available` after a boot only if it lasts 30 s. Events that the member sent after a missed departure apply again.
- **Test:** `ChargerFaultsTest`, `ChargerEventsTest`.
- **Cost:** A departure during a reboot is reported 30 s later.
