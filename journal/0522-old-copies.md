# 0522: The plans of an old copy stay replaced

**Found.** A model tester of the clients. An old copy of the data directory overrode an amendment's selection, and an opt-out brought its plans back.

**Cause.** Outdated plans were recognized by their fixed load, only if the counted set was missing, and only until their digest changed.

**Fix.** The request times of [0504](0504-backup-and-newer-plans.md) decide, also if the copy still has the counted set, provided that a backup proves
the disk to be old. Reading such plans or opting out of them gives 409.

**Test.** `RevisedPlansTest.theSelectionOverridesAnOptOutThatOnlyAnOldDiskHas` and `anOptOutDoesNotReviveThePlansOfAnOldDisk`.
