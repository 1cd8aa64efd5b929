# 1940: Two stalls that looked like flaky tests

Both failed once in CI on a loaded machine. Neither was caused by the load.

## A promotion waited for the next write

`MembershipTest` timed out while a single replica got a second voter. Repeating only that step in 24 JVMs on 7 cores, 7 of 488 promotions hung.

The new replica had copied the whole log, and a heartbeat had told it that all was committed. It then refused the leader's entries as existing, so its match index stayed at -1. Ratis promotes by that index, and an idle ledger had no further entry.

| option | verdict |
| --- | --- |
| Rewrite the follower's refusal into an acknowledgment | A second place that must know what is synced |
| Let the change time out, and repeat it | The repetition meets the same log |
| **The leader appends a barrier every 500 ms while a change is pending** | 0 of 512 hung |

Our first guess was the new voter's election timer, which fires before its elections are paused. The logs showed no election. The race needs a heartbeat between two appends, so there is no deterministic test.

## A leader without a quorum blocked the recovery

`SecondFailureIT` measured outages of 4-5 s, and now and then 13-19 s against its limit of 15. We had blamed the start of a JVM. The log showed 14.8 s in the recovery.

With 2 of 4 voters running, a third recovers by fencing them (1303), but only if none reports a leader. Ratis checks a leader's quorum only after 800 ms without an event, and each acknowledgment of its one follower is one.
Health checks, hosts and the recovery's own barriers kept it in office. With a write every 100 ms, the recovery never ended (`DemotionTest`).

The recovery now also fences when the leader answers it, since that leader has just failed to commit its barrier. It takes 2.8 s. The condition only protects a healthy leader that this replica cannot reach; safety never depended on it.
