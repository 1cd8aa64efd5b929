# 0380: Why feasible limits were missed

**Status: a prototype that is not in the product.** It fails one test (0381, "Left"). Below, "now" and bold rows mean the prototype.

**Problem.** 366 of 369 feasible limits were met (0320). Traces of the misses showed two causes.

1. **Margins outweighed a violation** (`limits --seed 590 --max-agents 5000`). A slot's price was the same at its limit and beyond it.
   A feeder that could not keep its margin in 96 slots then cost more than a cap violated in one. The margin grew after each miss, which made it worse.
2. **A rejected step was repeated** (seeds 729 and 731, 3,000-4,000 homes). A zone with a lookahead has one pool. Its 300 movers overshot,
   the root rejected them, and nearly the same 300 moved again. One zone's shortfall stayed at 58,908 W for 28 iterations.

## Options

A scratch program drew 253 problems like those of `limits`, with 2.5% to spare, from 1,000-4,500 homes of eight kinds, and ran `SearchModel`
until the limits were met or for 200 iterations. A miss counts as 300. Each row is one run per problem. The old search missed 8 of the 253. On its 50 slowest:

| change | misses | mean iterations |
| --- | --- | --- |
| None | 7 | 114 |
| No growth of the margin | 4 | 100 |
| That, and a margin of at most 2.5% | 1 | 94 |
| A violation costs 100 times the price at the limit | 9 | 122 |
| That, and no growth | 11 | 131 |
| Those two, and approval stiffens with the limit's price | 3 | 110 |
| Those two, and the zone's rule follows 0.4 instead of 1.3 of the limit's price | 1 | 64 |
| Those two, and only strict refinements | 16 | 150 |
| **All but the last and the 2.5%, with 17 gains refitted on half of these problems** | 0 | 43 |
| The same, with the end values of an ordinary refinement: four constants fewer | 0 | 42 |

The higher price alone was a loss. Our reading is that the rule's damping grew with it, and froze the large loads that had to move.

The simulator then still failed 4 of 20 seeds of evening loads. The model lacked the rule that a pool needs 32 lookahead movers. With that rule, on 52 problems:

| change | misses | mean iterations |
| --- | --- | --- |
| None | 4 | 65 |
| A rejection lowers the zone's move probability; it recovers by 1.58 per iteration | 1 | 50 |
| **The same with 1.2** | 0 | 49 |
| That, down to 48 movers | 2 | 55 |
| That, with margins of 4 deviations and 4% | 3 | 56 |

A second fit on the 19 hardest problems did not converge: 0-2 misses in each of seven generations. So the default of `max_iterations` is now 400.
Of the four failing seeds, all of which now pass, two take 299 and 400 iterations. The price: a run whose limits are not all proved infeasible, and classic mode
with `--reshuffle`, take twice as long. A closed pool now counts as at most `min_movers` movers; that was not measured alone.

## Left

- Three values from the second fit (threshold 1.3, approval 0.03, stiffness 10) made `LatePlanTest.oneRevisionDoesNotDisturbAResultThatMeetsItsCap`
  fail, and were dropped. That test holds only because the repeated amendment happens not to beat the first, which ends about 1% above its start.
  No rule keeps an amendment from moving many homes for a negligible gain.
- At 5,000 homes, aiming for 48 movers instead of two pools lowered the gaps of four workloads from 0.14-0.40% to 0.08-0.24%. Not adopted, because
  step matching recovers more from small pools.

## On new seeds

`limits --max-agents 8000`, so not up to 40,000 homes. Both sweeps were cut short, and count the seeds that had finished.

| gains | seeds | feasible limits met | with a root lost | infeasible limits proved |
| --- | --- | --- | --- | --- |
| With the three dropped values | 20001-20112 | 498 of 499 | 244 runs | 111 of 112 |
| Without them | 57 of 21001-21058 | 258 of 258 | 135 runs | 56 of 57 |

Seed 20096 ends 3 kW above a cap of two slots. Seeds 20099 and 21044 end with `budget` and no proof, where 0320's search proved 82 of 82 on other seeds. None was traced.
