# 0154: A reserve for plans that arrive after the start

**Problem.** Six of 60 simulated field runs missed 1% (journal 0152). The search had committed the optimum of the drafts, and
the revisions raised it. Solving both linear programs for three seeds shows by how much, as a share of the reducible peak:

| `flexible` | `mixed` | `heavy_tail` | `duplicates` | `inflexible` | `measured` |
| --- | --- | --- | --- | --- | --- |
| 0.00-0.01% | 0.01-0.02% | 0.01-0.05% | 0.06-0.07% | 0.09-0.15% | 0.19-1.55% |

| option | verdict |
| --- | --- |
| Pause at a proven gap of 0.5%, as 0152 proposed | Not built. `measured` needs more than the whole 1%. With slow homes the search's own bound was also between 53% too low and 2.3% too high at the moment of the decision, and `measured` falls from 0.46% to 0.00% in one iteration |
| Keep 2% of the homes at their default plans, and release them step by step | Not built. It admits homes promptly, but every admission uses up a step, and the release costs a descent |
| Commit nothing while plans arrive | Not built. An outage through the cutoff would leave the default peak |
| **Commit a total only once a later one undercuts it by 5% of the saving** | Chosen. It needs no bound, so it works for every cost. The coordinator keeps one more copy of the tokens |

By itself, the reserve took seeds 1004, 1009, 1026 and 1059 from misses to gaps of 0.00%, 0.02%, 0.07% and 0.02%, 3-7 s after the
last arrival. The price: a late home stays `waiting` until the arrivals stop, and a new root repeats more of the search.

## When have the arrivals stopped?

A fixed silence would suit only one rate: a benchmark has 4-400 arrivals a second, a real hour perhaps one in 5 s. Slow homes
also keep a trickle going for 6 s. So the root compares the last 10 of 50 arrivals with the 40 before. Three wrong versions:

- A new root spread the waiting plans over the whole time since the start, and so held the reserve for 45 s too long (seed 1032).
- The pause before a burst counted as part of a slow stream: 29 s too long (seed 1039). The longest interval is now ignored.
- Times before the start were clamped to 0, so a run that started early had no reserve. `RevisionStreamTest` found it.

## Changes whose gains were not measured alone

- A slow home is seldom polled in the very iteration that opens the joins: in seed 1004, 62, 75, 110 and then 141 revisions were left after
  successive sums. A home now sends its revision at once, and its relay holds it.
- A sum loses the cohorts with a late holder, about 4%. The rest waited for a cycle's end, and 31 homes then no longer fitted (seed 1035). One
  more sum now follows 16 s after a large one. After 8 s, its cover raised the peak just before a 1% gap in four of the six slowest runs.
- A rejected sum was retried together with every later join, so one home that did not fit kept all later ones out.
  `RejectedJoins` leaves them out, and replaces four counters at the root.
- Slow homes' answers kept each poll open for twice the time of its quorum. Only answers at half of the quorum's rate now extend it.

- If an outage takes two thirds of the homes, a few cohorts have no prompt candidate left, and every iteration waited 4-9 s for their
  slow holders (seeds 1023 and 1025). They are now awaited once in 24 s. Never waiting would freeze those cohorts.
- A new root took a paused search for a finished one, and spent 10 s on a certificate (seed 1018).

## Left

- An iteration for the certificate can take 14 s during such an outage, and homes that return meanwhile wait for its end.
- After a mass return, a slow home needs two round trips of up to 6 s to join, because a restarted agent answers its first poll
  without a reply.
- Three real runs of 1,000 homes whose revisions went on until the cutoff ended without a bound. In two, 38 and 91 revisions of the last 11 and 28 s
  stayed out. The cause is not established.

## Result on untuned seeds

| commit | within 1% | time to 1%: median; p95 | counted |
| --- | --- | --- | --- |
| 2c29031, simulated | 54 of 60 | 7.2 s; never | 99.82% |
| 2c29031, real | 13 of 18, with 4 unscored | 17 s; never | 99.62% |
| 6bba4c3, simulated | 60 of 60 | 10.2 s; 22 s | all |
| 6bba4c3, real | 18 of 18 | 15 s; 26 s | all |
| 2c68d50, simulated: the same seeds, after journal 0270 | 60 of 60 | 7.7 s; 25 s | 99.999% |

Real seed 4014 was started twice: the first time, a gateway's port was in use, and no run opened.
