# 2790: The upgrade moved devices in tomorrow's final instruction

- **Found by** a model tester.
- **Showed as** other setpoints tomorrow, in 7 of 12 waiting homes of one upgrade from d1a85489.
- **Cause:** before its day, a waiting home's candidate was derived on each read. d1a85489 chose it by prices, and this release by the distance from the counted plan.
- **Fix:** the recorded candidate stays while its curve, the round and the latest request are the same, as it already did during the day. Imported plans have no record before their day, so they are not covered.
- **Test:** `UpgradedInstructionTest`, on five of those seven data directories. With the fix, 0 of 12 homes changed in another upgrade.
- **Cost:** one more checksum per derivation for a future date; not timed.
