# Slow disks at a majority left the ledger without a leader

**Found by** a model tester, with 1.5 s per sync at the leader and one follower. The run became final 19 s after its cutoff.

**Cause.** The leader handed over, because equally slow disks end their syncs at different times. No election then ended: a voter syncs its vote before it answers, which took longer than the candidate's 500-800 ms.

**Fix.** `FlushWatchdog` also tolerates the followers' own sync time. `ElectionBackoff` doubles the maximum election timeout after each term without a leader, up to 12.8 s, and resets it after 3 s with one.
Ratis has no setter, so it uses reflection. A longer fixed timeout would slow every failover.

**Result.** The tester's script had its run final before the cutoff in 5 of 5 runs. After a leader's kill with 1.5 s everywhere, an election took 13 s. A commit then takes nearly the request timeout of 3 s, and 9 of 16 health checks failed.
One of three simultaneous runs on 4 cores ended at round 0.

**Test.** `SlowMajorityTest` for the election. Our test of the handover passed without the fix, so only the script covers that. **Cost:** after two failed elections, the next timeouts are longer.
