# 0256: Waits under the standard faults

**Problem.** A 1% gap took 6.4 s under the standard faults, and 2.2 s without faults.

Real processes, 10,000 agents on 6 hosts, at a load average of 50-170 on 32 cores. Only the waits are comparable.

| wait | before | change | after |
| --- | --- | --- | --- |
| The paused root | 2.0 and 1.0 s. The lease starts at 2 s for a cold JVM's first decisions and halves with each, and the pause comes in the first 0.4 s | A probe that takes no computation precedes each decision, and has its own timeout | 0.30, 0.30 and 0.41 s |
| The grace period of each poll | A quarter of the poll, since some straggler is always missing | Four times the missing share, at most a quarter, and at least 10 ms | Not measured alone |
| A host that pauses for more than 10 ms in a role's step | Up to 17 of 19 cohorts lose an iteration of 150-250 ms | A newly silent role is awaited for the time that its loss would waste | Not measured alone |

The root's host defers the decision by one turn of its event loop, because output is flushed only at a turn's end.

Considered and not built:

- Probing every 100 ms instead. A pause between the last probe and the decision would still get the long lease.
- Not waiting 10 ms for holders that are known to be silent. It saves one such period per iteration at most.
- Sending the holders' keys with the heartbeat. A new leader spends its first iteration, 0.11 s at 5,000 agents, on learning
  them; the election takes 0.8 s.

With 5,000 agents and four holders, on the same loaded machine, commits resumed 0.66 and 0.86 s after the root's host was
killed, 1.65 and 1.63 s after the leader, and 0.39 and 0.19 s after a follower with its gateway.
