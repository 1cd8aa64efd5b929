# 2940: Missed cohorts in an annealing

**Problem.** At 1,000,000 homes under the standard faults, 19 samples, an awaited sweep of 15 s and five nearly full moves preceded the first round near 1%. Each move misses 3-8% of the cohorts, and the root did not know which.

Figures are from a throwaway model that drives the real `SearchLoop` with 1,000,000 homes (25 copies of 40,000) in 512 cohorts. Each poll misses 3% of the cohorts and of the collectors, and 1% of the homes.
Its seconds are 0.45-0.55 per iteration plus 4.2 per poll of all homes, as measured on a cluster. Means are geometric, over workloads.

## Changes

A proposal now names its cohorts. Five workloads, three runs each, on the tuning seed, until the working total is within 1%:

| change, cumulative | iterations | polls | seconds |
| --- | --- | --- | --- |
| Before | 21.1 | 5.2 | 31.9 |
| The first sweep polls its missed cohorts again at unchanged prices, up to twice | 21.8 | 4.5 | 29.3 |
| Cohorts that answer two steps at once stay out of the covariance | 18.2 | 4.0 | 25.4 |
| The sample is not extrapolated to slow homes that no sweep will await | 17.9 | 3.7 | 24.1 |
| No retry for under 1.5% of the cohorts (the product has 1%) | 17.5 | 3.7 | 23.9 |

Cohorts that missed the first sample made their whole move in the second. That looked like variance along the step, and spoiled the Hessian's scale: `inflexible` then cooled for 26 iterations instead of 13.
Missed cohorts also counted as slow homes, so the sweep was awaited. They no longer do; the model does not show that gain.

On a new workload seed, eight workloads, two runs each, until the *round* within 1% ([2941](2941-rounds-near-one-percent.md)); before, after:

| | iterations | polls | seconds | polls in all | final gap, % |
| --- | --- | --- | --- | --- | --- |
| No faults | 17.7, 17.7 | 4.2, 4.2 | 26, 26 | 8.5, 8.5 | 0.08, 0.08 |
| Faults | 23.1, 20.2 | 6.9, 5.3 | 41, 32 | 13.4, 9.7 | 0.14, 0.05 |
| Faults, 24 zones | 24.3, 22.7 | 6.5, 5.6 | 39, 34 | 13.5, 13.2 | 0.04, 0.04 |
| 200,000 homes, 15% slow | 20.7, 18.6 | 6.7, 5.9 | 24, 22 | 12.0, 12.4 | 0.08, 0.07 |

The local cost changed by at most 0.1%. Single runs vary widely: in 24 zones `duplicates` went from 33 to 77 s and `heavy_tail` from 65 to 75, but `few_flexible` from 100 to 24.
At 40,000 homes with 3% missed cohorts, 35 runs of `SearchModel` took 21.1 polls before and 20.7 after.

**Tests.** `FirstGoodTotalTest` (with 15% missed cohorts, 19-79 iterations and 6-64 polls before; 18-19 and 5-6 now) and `SampledSearchTest`.

## Tried and not kept

| attempt | result |
| --- | --- |
| Fit 32 gains to the time to 1%, with 900 pairs of runs | 28.2 s before, 27.8-29.0 s after. The fit wandered, so no gain was changed |
| Cool by 2.5 per step from a colder start | `mixed` diverged: 126 s |
| Correct on a sample right after the first sweep | 2-3 s sooner on the working total, but no sooner as a round, and the final gap rose from 0.04 to 0.06% |
| Approve a subset in the second sweep | 24.1 to 23.8 s |
| Grow the sample to 156 cohorts before the sweep | 2-4% |
| A sample of 24 or 100 cohorts | Slower: 31 against 27 s, and 27 against 26 s |
| 2.7 times the final noise | 4 iterations fewer. The noise bounds the final gap, so it was not pursued |
| Keep a price from falling to 0 in one step | No change |

**Wrong guess:** that repeating sweeps was the main loss, and that one sweep could land within 1%. Without any fault it lands at 1.2-1.4%, from the sample's error, and the next Newton step is often too long.

## What stands in the way

- The Hessian has 47 new samples per iteration for 97 dimensions, so 13 samples and two sweeps remain. `heavy_tail` needs about 60 s.
- A new root or leader still cools from the start, which repeats about 11 s. Its checkpoint travels only with a round, and a round of the search closes the gate. Not built.
