# 0365: Checks for limits and offsets

**Problem.** No random seed had a cap or an amendment, and nothing demanded that a feasible limit is met. The liveness check
counted an opened join as joined, tolerated `min_movers` missing homes and skipped runs that end at convergence. The field
score took an uncounted home at its default plan, not at its instruction.

## When is a limit feasible?

| option | verdict |
| --- | --- |
| 97% of the present peak | Says nothing about feasibility, and is often not binding |
| 3% above the dual bound | Needs no selection to exist, least of all for nested limits |
| **3% above a selection that a central local search has found** | Chosen. A miss is then a fault of the product. The dual bound is only that search's target, and gives the infeasible limits |

On six seeds below 5,000 homes, the three old controllers met 23 of 26 limits, and raised the worst slot of one of six
infeasible ones. With one loop and batches, 48 of 48 were met and 11 of 11 proved infeasible (seeds from 7001, below 6,000
homes, stopped by a timeout). The sweep of 1,000 limits up to 40,000 homes was not run.

## When may offsets stay out?

My first rule was that released offsets must be committed unless they raise the cost. It failed on homes that had revised
again, since their group may not be split. The rule now covers the last release, if all its members still wait with the same plans.

## What the checks found

| finding | outcome |
| --- | --- |
| A selection's plan index changed when a second amendment froze more slots | Fixed: the longest match wins |
| After all homes withdrew their shifts, the guard refused the total, as its distance from round 0 was 0. The search resumed until the close | Fixed: equal shifts isolate nobody |
| A subtracted batch is merged with later offsets: 150 costly homes keep 40 without load out | Open |
| A released group below twice `min_movers` that loses a member is never opened: 48 of 600 homes, and a gap of 4.2% | Open. The field test of 600 homes now uses `min_movers` 6 |
| An amendment's round and an earlier round of its base can differ in one home in the unfrozen slots | The guard counts whole plans. The audit now does too, which is weaker, and the privacy page states it |

## Field runs of 40,000 homes, simulated

| | one search loop, with cover (58d1bb2, 17 seeds) | and with batches (6f0df09, 23 other seeds) |
| --- | --- | --- |
| Within 1% | 17 | 22 |
| Gap: median; worst | 0.042%; 0.81% | 0.067%; 4.0% |
| Time to 1%: median; worst | 5.8 s; 44 s | 10.8 s; 29 s |
| Mean polls per home: median | 206 | 146 |

A run takes about 7 minutes of one core, so 60 did not fit. The event heap and the map of connections took 38% of the profile's
samples. Buckets of 16 ms and connections per process replaced them; I did not time that change by itself.
