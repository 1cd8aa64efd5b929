# G11: a leader with a slow disk kept leading

**Found by** a model tester: with 1.1 s per fsync at the leader alone, 52% of a healthy replica's queries failed.

**Cause.** `FlushWatchdog` acted on one lag of 3 s, and started again whenever the disk caught up. Every read also waited for that disk (journal 1304).

**Fix.** The watchdog adds up the lags beyond 200 ms behind a majority of the others, and forgets them slowly. At 2 s the leader hands over.

Each row has runs of 45 s with 1 s per fsync at the leader, 225 queries at each of 3 replicas and 900 at hosts, on 4 cores of a loaded machine. No query at a host failed. All rows have reads without a write, so
the share of each of those two changes was not measured.

| version | failed at the slow replica | at the other two |
| --- | --- | --- |
| Step down; 3 s for the whole read | 47, 30 | 0, 0 |
| 5 s more to apply the confirmed index | 32, 36, 23 | 0, 2, 0 |
| That timeout renewed by progress | 0, 29, 7, 26, 10 | 0, 2, 0, 8, 0 |
| Hand over to a named follower; 10 s to apply | 0, 0, 0 | 0, 0, 0 |

We first guessed that the slow replica lagged steadily. The times of the failures showed one gap without progress, right after the change of the leader, when it also syncs its term and Ratis's configuration file.
In the run with 8 failures at the others, the slow replica stepped down twice: it had caught up and won the open election.

**Cost.** Queries at the slow replica take up to 8.5 s during the handover; the others' 99th percentile was 0.1-0.2 s. A follower whose disk has stalled responds 503 after 10 s, no longer 3 s.

**Test.** `LeaderFaultTest.leaderWithASlowDiskHandsOverWhileReadsSucceed`.
