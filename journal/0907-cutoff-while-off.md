# 0907: A cutoff rewrote the slots of a host's downtime

**Found.** A model tester of the clients. A host stopped between an amendment's search and its cutoff. Hours later it showed the moved charge in slots that it had never served, so the car never charged.

**Cause.** The record was continued from the cutoff of a stored round, whether or not the host had run then.

**Fix.** That special case is gone: a round changes only the slots after it is first served. A host that stopped before midnight has no record, and continues the round that was in force at its last stored time.

That alone would break an old copy of the disk from the same interval, whose later state did follow the amendment. A host backs up only closed runs, so a backup of a token that the disk knows
only from an open repeat run now proves the disk old.

A model tester then showed that the stored time, which is up to a slot old, can precede a cutoff that the host has served. Such a round is now recorded before midnight too
(`ElapsedSlotsTest.anEveningAmendmentThatWasServedAtItsCutoffOutlastsDowntime`).

**Cost.** One flag per stored round and per record.

**Test.** `ElapsedSlotsTest.aCutoffChangesNoSlotWhileTheHostIsOff`, and `LostDiskTest.aCopyFromAnOpenAmendmentRepeatsNoLoadOfItsResult` for the copy.
