# A backup had the counted instead of the followed load in frozen slots

Found by a model tester of the clients. A home revised at 06:00 and charged at 08:00. An amendment at 12:00 counted the revision, and kept the old plan in its frozen slots. After a
lost disk, the host took those slots of the backup for what it had served, and told the car to charge again at 19:00.

**Fix.** The backup also has what the home was told in the frozen slots: its served record, or else its own plan. Instructions use that, and `/selection` keeps the counted values, so
that the selections still add up to the total. A backup of an amendment grows by 4 bytes per frozen slot, equally for all homes.

Test: `LostDiskTest.aRevisedLoadThatRanBeforeTheAmendmentIsNotRepeated`, seen failing.

**Left.** A model tester of this fix showed that an opt-out which no round has counted is lost with the disk, so the backup's plan can repeat a load. The ledger accepts one backup per token, and
a host that is offline sends none. Backing up every request would narrow this to the time offline; it was not built. Test: `LostDiskTest.anUncountedOptOutRepeatsNoLoad`, an expected failure.
