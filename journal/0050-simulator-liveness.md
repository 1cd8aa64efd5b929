# 0050: What the simulator found

**Method.** Random seeds draw 16-64 agents and up to 12 faults that end 30 s before the cutoff. A third of them also have
one home that is always slow, and a third one that stays offline. Rosters this small are harsh: one dead agent is in a
fifth of all teams, and cohorts are drawn again every two or three iterations.

No seed has broken durability, exactness, monotonicity, linearizability or privacy, or missed its cutoff. Every failure
was a crash of the root or a home that never joined or never had a turn.

| finding | fix |
| --- | --- |
| The root threw when round 0 overtook the acknowledgment of a join batch | Wait for the acknowledgment |
| One slow holder of cohort 0 blocked all joins | Replace it |
| Slow homes got a turn only after convergence | A long iteration is also due by time |
| The roster was sent to each host with one entry per host: 12 GB at 40,000 hosts | Run-length encoding: 508 bytes |

After those, about 1 seed in 100 still left a home out.

**A wrong turn.** The same seeds all passed with 300 s instead of 30 s, and that variant was about to go into CI. It hid
real defects, so the 30 s limit stayed and the system changed:

| changes, cumulative | failing seeds |
| --- | --- |
| before | 24 of 3,000 |
| Long timeouts were a sixth of the remaining time, so near the cutoff they shrank below any slow home's delay: a floor of 1.25 s. A member with cold keys replies late instead of abstaining. No deferral of late joins in the last 20 s | 8 of 3,000 |
| A role that answered every join just after its timeout counted as "late, but alive" forever: two such timeouts now replace it. Late batches go straight to full randomization | 2 of 3,000 |
| Latency quantiles round down, so one slow member no longer sets the estimate of a small tree | 4 of 6,000 |
| An idle root had stale attendance and redrew teams with the same dead agent: agents of failed teams are now avoided. Silence raises the latency estimate to 0.8 s at most | 41 of 47 failing seeds pass; `docs/testing.md` has the full run |

The changes within a row were not measured separately. Any change reshuffles the traces, so "41 of 47" overstates the
last gain.

**What remains** is joins in tiny trees. All joins form one pool, so one bad role on its path costs an attempt of 2-3 s,
and each redraw of the cohorts brings new roles to try.

**The price of the floor.** With under 20 s to optimize, iterations with the 1.25 s floor took most of the window: 10 of
12 such runs under the standard faults ended above a 1% gap. In a window that short, slow homes now wait until the first 16
iterations are done. Applying that rule to every run failed 3 of 1,500 seeds, so longer windows are unchanged.
