# What broke on 10, 93, 300 and 1,000 machines

This is the first campaign; 0068 has the second. Hardware and method: [docs/performance.md](0153-figures-of-0.1.0.md#many-machines).
Unless a gain is given, a change was not measured
by itself.

## 10 machines

Nothing broke. The C2 compiler took about 40% of each JVM's CPU time in the first two minutes.

## 93 machines, 40,000 agents

No standard-fault run reached 1% with 10 s to join and 7 s to optimize. Among 234 team members one always straggles, so
every iteration lasted its whole timeout, 0.8-1.3 s. That led to early closing (0005).

Wrong guess: that the JIT sets the latency. A cohort's latency was 110-155 ms with C2 at low priority and 136-163 ms with
C1 only, at 449 agents per host, and 33 ms at 40 agents per host. The tunnel costs about as much CPU as the event loop.

A root that took over before round 1 had no checkpoint and assumed 200 ms; its first iteration took 943 ms. It now takes
the latency of the last heartbeat, and the first 8 root candidates connect ahead. With early closing, on 300 machines:
152-200 ms in warm runs. Keepalives are now spread over their interval, as a precaution.

## 300 machines, 11,840 agents

| symptom | cause | change | gain |
| --- | --- | --- | --- |
| Round 0 had no home in 4 of 4 runs | The first iteration measures handshakes (450-560 ms); a join timed from it took 9 s and overran the start | The estimate falls to 1.5 times the median at once; a join that cannot end in time uses short timeouts | 94-99% joined, but the window also grew from 14 to 20 s |
| 2-6 of 23 cohorts missing in most early iterations | A dead holder was reported after the parent had closed | Wait one grace period for the second holder | Simulated, 40,000 agents, 3 seeds: 14, 23, 16 iterations became 16, 20, 11; within noise |
| 5% gap 20 s after a partition healed | A long iteration took 29% of the remaining time, and the next was due after 25% | Repeat at 30% of the remaining time | |
| Replicas at 57-75% CPU | Guess: too many lookups | Batch lookups for 100-150 ms | None seen |
| 70,000, 37,000 and 10,000 messages per replica | Hosts prefer the replica that answered last, usually the leader | Lookups keep their own replica | 44,000, 47,000, 43,000 on 1,000 machines |

## 1,000 machines, 40,000 agents

The ledger failed after the first run (0066). The replicas were restarted with the fix, and 30 runs followed.

At a 40 ms round trip, three runs took 7.5, 9.7 and 13.7 s to 1%. Without it, 14 of 20 took 4.9-9.1 s, and 6 over 10 s.
The 3 s target was missed by more than a factor of two. In one root's log, early iterations took 140-190 ms but heard only
23,500-29,800 of about 39,000 members, in 53-69 of 78 cohorts. Later ones heard 35,000-38,000 and took 150-750 ms.
Runs needed 15-26 iterations. A takeover adds about 0.7 s. The first long iteration for absent homes starts at a quarter
of the window, which here was 3 s, and adds 1.7 s; a real window of 30 minutes would not pay that.

`close_fraction` 0.9 and 1 each reached 1% in 3 of 3 runs (medians 5.8 and 6.4 s), against 14 of 20 (7.6 s) at 0.75.
The default stays: three runs are few, and 0.9 was not timed on one machine. Untried: raising the fraction when attendance
is low, and carrying failures over from late reports.

Mistakes in the method: the rehearsal had 23 cohorts, whose inner nodes have one child, so it hid the losses at the second
level. The power loss and the partition came too late in their run to test recovery of the search. The checker's sweep of
31 runs was given 85 s, which was too little.
