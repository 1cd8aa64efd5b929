# A9: one flipped bit at a running leader blocked recovery and backups

**Found by** a model tester of the ledger. Restarted followers copied the leader's damaged log without end, and every backup failed.

**Cause.** The receiver kept its source, and the source verified its files only at its own start.

**Fix.**
- Recovery and `backup` try the other replicas of the same history. Any log that reaches the committed barrier contains everything before it.
- A replica verifies its files after each download request. If they are damaged, it reports `CORRUPT`, as it would after a restart, so cold recovery does not wait for its uncommitted tail.
- `LogRepair` then submits a snapshot entry of one segment's size. That closes the open segment, and the snapshot of the intact state in memory supersedes every earlier file.
- The history file is written again from memory. A model tester of this fix found that its damage caused a useless snapshot every minute (`RestoreTest.runningReplicasRewriteDamagedAndMissingHistoryFiles`).
- A replica that does not lead reports its synced position, because a stalled disk could never provide the rest.

Exiting would also replace the log, but the damage is noticed exactly when another replica recovers, so it would end the quorum. Ratis has no public call that closes a segment.

**Tests.** `LeaderFaultTest.bothFollowersRecoverBesideALeaderWithADamagedSegment` and `backupUsesAFollowerAndTheLeaderRepairsItsSnapshotAndSegment`.
**Cost:** the source reads its log once more per download; a repair writes 8 MiB and a snapshot at each replica. Not timed.
