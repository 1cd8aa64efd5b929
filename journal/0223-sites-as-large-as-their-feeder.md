# 0223: Sites as large as their feeder

**Problem.** On the stress grids of `heavy_tail` seeds 71 and 91 (40,000 homes), the search met all limits in 2 of 20 runs
(10 tree seeds each). The others left 4-1,227 kW of summed shortfall. Figures are from `SearchModel` with `THOROUGH` effort,
before the change of journal 0270.

**Decision.** The search is unchanged: the best variant was no better on new tree seeds.

## Cause

Each worst feeder has two sites of 3.7-6.7 MW under a limit of 5.8 or 7.9 MW. For each pair of their plans, a per-slot bound
and then an LP over the other homes gave:

| seed | pairs of plans | pairs that can meet the limit | lowest shortfall of near misses |
| --- | --- | --- | --- |
| 71 | 143 | 1 | 3, 28 and at least 65 kW |
| 91 | 128 | 2 | 81, 157 and 203 kW |

A near miss shows only after the small homes have compensated, which takes 20-50 iterations: the zone has about one proposal per
iteration, and it is often rejected, or has too few movers. So a run evaluates fewer than 10 pairs. Linear prices guide the choice
poorly, because a slot with room has no price however far the site's move would overload it.

**Wrong guess:** that a site is stuck at a wrong plan. In the traced run of seed 71, the sites had the only feasible pair from
iteration 2, and the feeder was within 20 kW at iteration 54. The next cycle moved a site away, and the pair returned only at
iteration 170, too late.

## Variants

A *tight* node has a multiplier above a threshold of 1 to 3. It keeps a minimum rigidity, so it ignores the start of a cycle. A
*trial* lowers a stalled node's stiffness and amplitude gain until a large move is approved, with no rollback. *Growth* is that of a
violated multiplier (8%), and *share* is `LOAD_PER_SHORTFALL` (0.1). Tree seeds are among 0-3.

| variant | runs that met all limits | seed 71, kW | seed 91, kW | worst gap |
| --- | --- | --- | --- | --- |
| Unchanged | 0 of 8 | 68-341 | 161-635 | 4.31% |
| Share 0.02 | 0 of 2 | 223 | 3,628 | 0.31% |
| Rigidity 1,000 | 1 of 4 | 0-230 | 241-584 | 0.29% |
| Rigidity 10,000 | 0 of 6 | 312-471 | 137-1,713 | 0.34% |
| Rigidity 1,000, share 0.02 | 0 of 6 | 250-492 | 48-1,712 | 0.53% |
| Rigidity 10,000, share 0.02 | 0 of 6 | 250-522 | 35-1,014 | 0.46% |
| Rigidity 10,000, growth 20% | 0 of 6 | 67-402 | 44-81 | 0.27% |
| A: the same, tight only while a multiplier exceeds 2 | 1 of 8 | 0-402 | 15-186 | 0.21% |
| A with share 0.02 | 2 of 8 | 0-250 | 44-987 | 0.38% |
| Trial after 6 stalled iterations, rigidity 100 | 0 of 4 | 68-462 | 1,005-1,762 | 0.31% |
| Trial after 6, rigidity 1,000 | 0 of 4 | 76-80 | 981-1,252 | 0.24% |
| Trial after 5, rigidity 1,000, share 0.02 | 0 of 8 | 20-70 | 1,231-5,289 | 0.98% |
| Trial after 5, rigidity 1,000, share 0.005, growth 20% | 2 of 8 | 0-40 | 143-1,687 | 1.01% |
| Trial after 10, rigidity 10,000, share 0.005, growth 20% | 1 of 8 | 0-542 | 220-1,560 | 1.51% |

A had less than half the mean shortfall. With the faster growth restricted to tight nodes, it was then run on tree seeds 4-9: it
met all limits in 1 of 12 runs with a mean of 328 kW, against 2 of 12 and 368 kW unchanged. Single runs, like those of journal
0220, cannot separate variants here.

## Not tried

- Let a site exclude plans that cannot fit. The limit less the other homes' per-slot minimum leaves 3 of 143 and 4 of 128 pairs.
  That needs a new masked sum and a new field in the members' signal, so also a privacy analysis.
- Commit each zone's best state separately. Now a round needs all zones to be good in the same iteration, and a low shortfall can
  block later rounds with a lower peak. That probably explains the gap of 4.31%; the other 19 runs had at most 0.57%.
