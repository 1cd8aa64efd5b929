# 0905: An uncounted opt-out that is lost with its disk

**Found.** See [0853](0853-backup-of-frozen-slots.md). The selection charges at 21:00, and the default plan at 08:00. The disk is lost at 12:00.

**No complete fix exists.** Let the host be offline from the result until the loss. In execution A the home opts out, which an offline host must confirm, and charges at 08:00. In B it sends nothing.
Afterwards, the ledger and the new disk are equal in both, and so is the instruction. A charge at 21:00 is the second one in A. Without it, B's car never charges.

**The connected case could be narrowed,** by a new backup for each request. That was not built. A home that revises every 30 minutes would write 48 backups a day to the replicated log instead of one per run.
A limit per home would bring the bug back beyond it, and backing up only opt-outs would tell the operator who opts out.

**Test.** `LostDiskTest.anUncountedOptOutRepeatsNoLoad` is A, and is expected to fail. `theBackupOfAHomeThatHasNotOptedOutLosesNoLoad` is B.
