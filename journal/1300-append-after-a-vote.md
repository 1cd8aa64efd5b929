# G1: a follower acknowledged an entry after it had voted for a replica without it

**Found by** a model tester, from Ratis's history (RATIS-2644, fixed after 3.3.1), with a debugger that stalled a thread.

**Cause.** Ratis checks the leader's term under its lock, and appends after releasing it. A vote in between compares a log that lacks the entry.
No debugger is needed: a candidate waits in that gap until its own election has timed out, up to 800 ms. `FollowerAcknowledgmentTest` uses that, and got the vote without the fix.

| option | verdict |
| --- | --- |
| Check the term again before the reply, as upstream does | Stops the false acknowledgment. By our reading the stalled append still runs, and truncates an entry that a newer leader has meanwhile stored at that index. Not built |
| Patch Ratis | A fork to maintain |
| One lock around each vote and each append with entries, in `DurableReplyInterceptor` | Chosen. It closes the gap itself. Heartbeats and the wait for the disk do not hold it. A vote that waits 250 ms is rejected |

## The other upstream fixes, read against our use

| fix | defect in 3.3.1 | effect here |
| --- | --- | --- |
| RATIS-2645 | A failure to store the term or the vote does not stop the server | No loss: every boot assumes a forgotten vote (journal 0020). The request that failed gets no reply, and a disk that also fails a log write stops the replica |
| RATIS-2719 | `close` can deadlock with the thread that evicts cached segments | Applies, since we cache two segments. A failed replica would never exit. `LocalReplica.close` now gives up after 20 s. Not reproduced |
| RATIS-2902 | Installing a snapshot drops queued writes, whose futures never complete | No loss: the snapshot is synced and covers them, and `SyncTracker` handles dropped truncations. That follower starts no election until a vote request replaces its timer. It was the one that lagged |
| RATIS-2906 | The first write after a start, a truncation or a snapshot can complete before its flush | None: `DurableReplyInterceptor` waits for the synced index, and a leader counts its flush index, not that future |
