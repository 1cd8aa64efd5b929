# 2657: A restored minority forked a ledger that an earlier release had restored

**Found by** a model tester of 2210. A ledger was restored under d1a85489, backed up with one replica, and grown. Replica 0 was then restored alone from that backup, started first, and never gave way.

**Cause.** Its new history kept the backup's precedence 0, so it looked like another restore of the earlier release, which has no order.

**Fix.** A history records that a sole voter started it without `--replicas`. Such a history yields, as it did before it had started. The field is absent in stored histories, which keep their meaning.

**Test.** `MembershipTest.startedBackupOfTheFormerOnlyReplicaYieldsAfterARestoreOfAnEarlierRelease`. **Cost:** such a restore also yields to an abandoned replica of an earlier release's restore with a later change of the voters. `--replicas` prevents that.
