# 2235: A large instruction had no backup (H7)

- **Found by** a model tester.
- **Showed as** no instruction after a lost disk, for a plan in steps of 10 s, without a warning.
- **Cause:** the ledger refused the backup, and the host gave up.
- **Fix:** above 24 KiB, the backup has the mean power of each slot and the exact setpoints. If that does not fit, it has the counted plan and the opt-out, and `/health` is degraded. Smaller backups stay exact, because a resubmission is compared step by step.
- **Test:** `HomeStateExchangeTest.powerInShortStepsIsBackedUpAsSlotMeans`, `setpointsThatDoNotFitDegradeTheHealthAndLeaveTheOptOutBackedUp`.
- **Cost:** such a plan is encoded twice.
