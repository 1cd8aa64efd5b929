# 2651: A restart waited for a stopped replica behind a proxy

**Found by** a model reviewer (2170): the fix of R4 had taken the proxies out of `DemotionTest.remainingReplicasRestartInTurnBeforeTheTimeout`.

**Cause.** A stopping replica had another demoted only after a refused connection. A TCP proxy accepts the connection and then closes it.

**Fix.** A closed or reset connection counts too. A paused or partitioned replica gives no answer at all, and keeps its vote.

**Test.** That test has its proxies again, and a second one runs without. **Cost.** A proxy that closes connections to a partitioned replica makes it look stopped, as a rejecting firewall does.

Two more checks of 2170 are restored. `RestoreTest` matches both origins in the message. `RunHistoryTest.keepsTheBackupsOfAResultThatARestoreHasHidden` is back: the devices' backup stays for good,
as the newest backup did, and the date's stays until its documented expiry (2230).
