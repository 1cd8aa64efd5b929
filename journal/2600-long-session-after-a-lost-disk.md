# 2600: A session of several days was charged again after a lost disk

Found by a model tester (journal 2169).

- **Symptom:** A car had got its 40 kWh on the first day of four. After a lost disk on the third it got them again.
- **Cause:** A session's delivered energy is summed from its dates' instructions, whose backups expire after a day.
- **Fix:** The devices' backup has a copy of the dispatches of each date that expires before the session ends, with the number of that date's backup. A disk uses a copy for an elapsed date of which it has no instruction, or an older one. Each upload of a date makes the devices' backup due again.
- **Test:** `DeviceRestoreTest` (two tests, which failed without the fix), `RoundSynchronizerTest.theDevicesAreBackedUpAgainAfterADateThatHasChangedThem`.
- **Cost:** One more export per upload for a home with devices, and one more upload while it has such a session. The operator can see from that upload that a session is long, but not whether the home has moved, since the number changes either way.

| Option | Why not |
| --- | --- |
| Keep all dates' backups for 8 days | By calculation 2.7 GB more for 200,000 homes, at 1.9 KB each |
| Log the delivered energy each midnight | A disk that dies on the first evening and is replaced two days later has logged nothing |
| Put the whole backups of those dates into the devices' | They can exceed its 24 KiB |

Two leads: a date without a result keeps its night beside the next date's result after a lost disk (`aNewDiskKeepsTheNightOfADateWithoutAResult` passed before any fix). The other is 2601.
The new tests pass the restore only what has not expired, so they do not depend on a harness's clock steps, whose first one can suspend the ledger's retention.
