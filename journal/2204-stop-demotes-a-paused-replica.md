# R4: SIGTERM during another replica's pause left two of three without a quorum

**Found by** a model tester; a run missed its cutoff.

**Cause.** The stopping replica had any silent voter demoted at once (1303), which left itself and one other as the voters.

| option | verdict |
| --- | --- |
| Never demote at a stop | A restart within a minute of another's crash would wait for that one again (K16) |
| Delay the stop until the minute is over | Stopping a whole ledger would take a minute |
| **Demote only a voter whose machine refuses the connection** | Its process is gone, and could not recover without the stopping replica anyway |

**Test.** `DemotionTest.stoppingReplicaLeavesAPartitionedOneItsVote`. `remainingReplicasRestartInTurnBeforeTheTimeout` now runs without proxies, which accept connections for a stopped replica.

**Cost.** If a whole machine has been off for under a minute, a restart by SIGTERM waits for it, as one after a crash does. A firewall that rejects connections still looks like a stopped process.
