# Counting only synced entries

## Problem

`DurableReplyInterceptor` held a reply until Ratis's flush index reached the reply's match index. That index has no term.
Ratis 3.3.0 truncates its cache at once, but lowers the flush index only when the log thread executes the truncation.
On a stalled disk the index therefore counts entries that a new leader has replaced.

## Paths, from reading Ratis's sources

| path | finding |
| --- | --- |
| Reply to a resent entry | Faulty; reproduced at 20637b5 by `PendingTruncationTest` |
| The leader's own match index | Faulty; reproduced too. It is the same flush index, so an entry commits on one disk of three |
| Heartbeat and inconsistency replies | Carry match index -1 |
| Truncated segment | Ratis never syncs the new length. Now synced before the next flush; no test cuts the power |
| Start after SIGKILL | `verifyAndTrim` already syncs every file |
| Votes | Compare logs but count no entry. The rename of the vote's file is not synced; recovery handles forgotten votes |

A wrong guess: that a follower with an unfinished append cannot become a candidate. The append does suspend its
election timer, but a vote request replaces the timer.

## Options

Only the last was built.

- Compare terms in the interceptor: the cache already has the new term, and the leader's path stays open.
- Drain the log queue in the `truncate` callback: holds the log's write lock, and the truncation itself can still stall.
- Clear a limit at the next `flush` callback: that flush may have been queued before the truncation.
- `SyncTracker`: the `truncate` callback limits the synced index until the first flush after the log thread has executed
  that truncation. A new leader waits for the same condition before it appends.

The log thread's `get` on the callback's future is the signal. If a later Ratis omits it, acknowledgments stop
and the test times out; nothing is acknowledged early.
