# 2615: A restart overrode the member's `unplugged`

A model tester's lead.

- **Cause:** A new process took the log's presence for its own last report, and reported the car that was still at the charger as an arrival.
- **Fix:** The charger's record says whether its last report was an arrival. That counts if the log's last report agrees, which it does not for an old record.
- **Test:** `ChargerEventsTest.aRestartKeepsTheMembersDeparture`, which failed without the fix.
- **Cost:** One field.
