# A lost disk replaced a revised instruction by the default plan

A model tester raised a car's energy after the result, and replaced the host's disk. The night's charge became 7.4 kW in the evening peak, at 3 of 3 homes. d1a85489 kept it.

**Cause.** A backup is restored as a version with one candidate, so the record of the instruction has index 0. The host then generates the same candidates as before the loss. Their digest equals the backup's, so they took its submission number, and the record's index 0 now named the default plan. A home at its counted plan hid this, because the counted plan takes precedence.

**Fix.** Generated plans always get a new number. Only a member's repeated submission keeps the backup's. It adds no work.

**Test.** `DeviceRestoreTest.aNewDiskKeepsARevisedInstruction` failed in both variants without the fix.

**Open, by the same tester.** A session's delivered energy is summed from its dates' instructions, whose backups expire after a day. A session of several days is therefore charged again after a lost disk, as in d1a85489. The devices' backup would have to carry that energy. `DeviceRestoreTest.aNewDiskRepeatsNoChargeOfASessionOfSeveralDays` is expected to fail.
