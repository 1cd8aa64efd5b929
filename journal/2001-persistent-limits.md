# 2001: Why feasible limits stayed violated

**Problem.** With six large sites, 4 of 100 searches missed a feasible cap, and a city of 250,000 homes once missed 5 transformers.

**Method.** `SearchModel` on 3,100 transformers of 20-45 homes (`mixed`, `heavy_tail`, `flexible`, `duplicates`; two tree seeds), each limited to 1.05 times the peak of a central local search.
A city of 250,000 homes has about 115 such. No limit was stuck for good: about 2% of the remaining ones were met in each iteration. So there were two causes, a low rate and a fixed budget.

| limits still violated after iteration | 20 | 57 | 120 | 200 | 700 |
| --- | --- | --- | --- | --- | --- |
| Before | 584 | 111 | 26 | 8 | 1 |
| Only a mover target of 8.5 instead of 6.75 at k = 5 | 510 | 98 | 17 | 7 | 1 |
| Only a selectivity of 30 instead of 16 | 526 | 90 | 13 | 7 | 2 |
| Only reheating from 30% of the refinement on | 550 | 64 | 21 | 7 | 2 |
| **Gains refitted to this count** (an evolution strategy, on the same homes with other tree seeds) | 335 | 51 | 7 | 3 | 2 |
| Those and the early reheating | 355 | 38 | 7 | 4 | 2 |

Early reheating was left out. It gains little after the fit, and a higher shortfall keeps the refinement's later totals from becoming the best.
The mover target is now k - 1 + 2.1 sqrt(k): a fixed margin of 35% left a fifth of the pools of a small zone unopened.

On eight runs of 40,000 homes and 349 nodes, the last limit was met after 72-474 iterations before, and 20-137 after. The gaps were 0.19-0.63% and 0.14-0.57%.

**The budget.** A run with a cutoff retried an unproved limit whenever its time had halved, but one that ends at convergence, as `solve` does, never did. It now retries at once, four times.
Retrying until the cutoff would follow I10 to the letter. But a limit can be infeasible without a proof, as when four homes could meet it and five must move, and `solve` would then always take its 15 minutes.

With six large sites, the hardest seeds had needed 212-482 iterations. With the new gains all 100 were met, the last after 409. Nine hard seeds with ten tree seeds each then took at most 606 of the 1,000.

**What failed.** Repeating the strong first reheating every 15 or 30 iterations (a mean of 79 and 75 iterations on the hard seeds, against 64), and a maximum weight of 500 (88).
The periodic reheating matters most: 0.3 of the load gave 173, 1.6 gave 58, and 2.5 gave 78.

**Cost.** Amendments with a cap of 3-5% met it as early or earlier, and moved 30% fewer to 16% more homes. Under `price` with a limit, the cost was up to 0.6% of the saving higher.

**A regression that the fit did not see.** With 240 homes, k = 32 and a cap 500 W above an earlier run's peak, 9 of 16 searches had met the cap, and only 4 did with the new gains: the repair never cooled.

| periodic reheating | of those 16 | mean iterations on the hard seeds with large sites; unmet of 100 |
| --- | --- | --- |
| Constant | 4 | 58; 0 |
| None in the last 40% of a repair | 7 | 77; 0 |
| Times (1 - share of the phase)^2 | 8 | 78; 0 |
| The same to the power 2.5 | 10 | 118; 3 |

**The power is 2.2,** between those. The seeded tests of both cases pass with 2.2 and 2.8 but not with 2, 2.5, 3.2 or 3.6, so they are no independent evidence.
Small transformers are unaffected. An amendment's first phase does not fade: a cap of 3% on 40,000 homes took 12.5 iterations instead of 8.5, and `AddedCapTest` failed with every power tried.

## The checks

`solve` on 32 cores, before that fading, on new workload and grid seeds: `mixed`, `heavy_tail`, `flexible`. The first run's processors waited 125 s for their host. The earlier figures ([1821](1821-thousands-of-zones.md)) are from another seed and a busier host, so they are no paired comparison.

| homes | seconds | round 0 at | iterations | limits missed | certified gap, % |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 38, 23, 24 | 17, 10, 10 | 57, 57, 57 | 0 | 0.38, 0.50, 0.42 |
| 250,000 | 104, 111, 126 | 26, 26, 27 | 265, 225, 419 | 0 | 0.45, 0.54, 0.70 |

At 250,000 the refinement ends after 71-77 s, and the repair of the last transformers takes 24-41 s more.
