# 3020: The final round's tail after faults

**Found by** a model tester: of 200,000 homes, 1,487 lacked the final round after 29 s, and 5,956 at the cutoff after a power loss. [2704](2704-last-round-behind-the-backups.md) removed the read barrier.
With that, all of 1,000,000 homes had it 1.8-1.9 s after the final entry, in two runs without a fault near the end. The causes below were found by reading, and each is shown by a test. They were not observed on a cluster.

| cause | delay at 80,000 homes or more | fix |
| --- | --- | --- |
| A gateway's batch goes to a replica that is replaying its log, or is paused. It gives up, each home asks by itself, and a third ask the same replica | 4.2 s, then 8.4 s per slow replica | The gateway resends a query for a last round to the next replica after 1 s, and sends the remaining batches where it got an answer |
| A replica without a quorum refuses, and hosts ignore that | 8.4 s | The same |
| A home fetches one round at a time. While its query for a settled round waits behind a barrier, it discards the last round that the gateway has prefetched | 9 s per attempt, up to 7 | A closed run cancels that fetch |
| A query is lost when the home changes its gateway | 8.4 s | The first run list from the new gateway repeats it |

| option | verdict |
| --- | --- |
| Shorter retries at the homes | 200,000 single messages, which add to the load that delays them. A gateway's repetition is one message per 4,096 homes |
| Ask only the leader | It would do the work of three replicas beside the backups. All selections of 200,000 homes take 0.5-0.8 s of CPU time |
| Mark the slow replica as failed | Under general overload, all backups would go to the leader |
| A resend delay that grows with the roster | Tried. It only added a parameter: small clusters repeat sooner by themselves |

**Tests.** `GatewayNodeTest.deliversTheFinalRoundWithinThreeSecondsDespiteSlowReplicas`, `RoundSynchronizerTest.theFinalRoundDoesNotWaitForTheRetryOfALostQuery`.

**Cost.** A replica may read a batch that another has answered. A gateway keeps one entry per unanswered home.

**Left.** A home whose gateway dies at the close needs a handshake first, and its backoff can outlast 10 s.
