# 3140: After a full disk, a restart during the delivery day reverted to the default plan

- **Found by** a model tester, in the fix of 3114.
- **Showed as** `source: nearest` and changed elapsed slots after an offline restart at 10:00, in 5 of 5 hosts: a second charge, or none. With the fix, 4 of 4 hosts on a full tmpfs keep their instruction.
- **Cause:** the reserve had the round, but the record of the served instruction was still the default plan from before the run. That record excludes each candidate that has differed from it in an elapsed slot.
- **Fix:** the records use the same mechanism as the rounds, now `FileReserve`, in `rounds-served.reserve`. Maintenance erases a reserve's obsolete content, which would otherwise outlast the retention of plans.
- **Rejected,** without building it: inferring from the round's confirmation time what the home has followed. A host that crashed between storing the round and recording it has told no device, so the inference would be wrong there.
- **Limits:** as in 3114. The unwritten records must fit into 128 KiB plus 1 KiB per home; otherwise the host logs an error and behaves as before.
- **Test:** `DiskErrorTest.anInstructionThatCannotBeRecorded...` and `aReservedInstruction...`. `HostProcessIT.aHostReservesDiskSpaceAtItsStart` covers the allocation. Each fails without its fix, as do the delivery test of 3115 and the format-7 test of 3111.
- **Cost:** another 258 KiB for a host with one home, and 2 KiB per further home. No further write while the disk works; not timed.
