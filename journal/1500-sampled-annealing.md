# 1500: Annealing on a sample replaces the refinement of large rosters

**Problem.** Every iteration polled every home: 54-57 polls at 40,000 homes, of which 47 were the refinement. The targets are 20, and 8 at 1,000,000 homes.
The refinement's rule has memory, so a sample says nothing about the homes that were not polled.

**Design.** A home's choice is a function of the prices and of private, persistent Gumbel noise. The root lowers the temperature by Newton steps on 44 cohorts, sweeps all
cohorts, and corrects with ever fewer. The descent stays in front up to 160 cohorts, because it reaches 1% in 5-8 iterations and the annealing alone in 12-16.

Figures are polls without round 0, from throwaway models on workload seeds 1-2 and one run each, unless they say otherwise. The machine was shared, so no time is reported.

## The Hessian decides

| source of the Hessian, 40,000 homes, no descent | `mixed` | `flexible` | `inflexible` |
| --- | --- | --- | --- |
| Exact, from 6,000 homes' plans | 8.9 | 9.2 | 11.1 |
| Products with probe vectors (the design's model) | 14.0 | 12.2 | not run |
| Covariance of the proposals, first guess | 22.4 | 18.7 | over 36 |
| **That, with redrawn noise and BFGS updates, fitted** | 12.9 | 17.8 | 14.5 |

Probes make a reply five times as long, and would open sums of products of all plans. They were not built.

With persistent noise, only homes whose scores a step has changed move. Their covariance underestimated 3% of the directions 12-fold or more, and the steps oscillated.
Homes that redraw their noise move in all directions: 97% of the ratios were then below 1.5. That gained nothing before the gains were fitted to it.

## Each change's own gain

| change | before | after |
| --- | --- | --- |
| Cool on 40 of 78 cohorts after the descent; `mixed`, `flexible` | 17.5, 19.2 | 16.3, 16.7 |
| Corrections approve a subset of pools of k, not all pools of 4k; iterations of the same two | 24, 29 | 19, 24 |
| Comfort share 0.8% -> 1.5%; local cost above its bound on the same two | 3.5%, 5.1% | 2.5%, 2.8% |
| Bound prices extrapolated to a lower temperature; proven gap of `flexible`, `duplicates` | 0.19%, 0.24% | 0.15%, 0.17% |
| Sweep until the gains' geometric series is small, for homes that abstain; local cost of `measured` | 36% above | 2.7% above, for 14 more polls |
| Settle on the sample; 600,000 homes, time to 1% if a full poll takes 7 sampled ones; `mixed`, `flexible`, `inflexible` | 48, 41, 44 | 26, 35, 35 |
| One more sweep at the mean prices; proven gap of `duplicates`, two runs | 0.25%, 0.24% | 0.17%, 0.20%, for 3-4 more polls |

## Failures and wrong guesses

- **Approving subsets while cooling.** Rejected cohorts lag, which spoils the covariance: `flexible` took 36 polls instead of 19.
- **A log barrier and an interior point solver** did no better than 400 steps of the existing proximal solver.
- **A constant ridge** made the price of a saturated slot dominate the length of a step, so `measured` crawled. The ridge now falls with the weight.
- **Ending the descent when its gains are small** left `duplicates` at 1.1% for 20 iterations. It now ends by the extrapolated bound.
- **A total of the cooling became the best one** by 0.02%, with twice the local cost, and no later total could replace it. Such totals are withheld.
- **The last fit** (CMA-ES, 29 values, 266 evaluations) gained nothing on new seeds. The values are those of three earlier fits, rounded and adjusted by single comparisons. None is sharp.
- **Forgetting faster and trusting the observed scale more** took `heavy_tail` at 320,000 homes from 26 to 18 polls, and `duplicates` at 40,000 from 26 to 40. The values are in between.

## Result

[performance.md](../docs/performance.md#search) has the figures of `SearchModel` on a seed that no fit used.

## Costs and what stands in the way

- The proven gap is 0.10-0.15% where the refinement reached 0.04-0.15%, and 0.26-0.39% on `measured`.
- Pools have k movers throughout, not up to 12k. The exposure to step matching has not been measured again.
- The Hessian is the bottleneck: the exact one needs about 10 polls. Large sites dominate the covariance by their square but the response only by their size,
  so `heavy_tail` converges by 15% per sweep on a large roster. Not tried: letting large sites redraw their noise less often.
- Below 12,000 homes the noise of k movers exceeds the refinement's gap: 4,096 homes ended 0.5% above the bound instead of under 0.4%. They keep the refinement.

## Small rosters

They keep the descent and the refinement. `SearchModel` can now abstain as the disclosure rule does. Mean excess in % of eight runs at 120 homes, workload seed 71:

| | `mixed` | `inflexible` | `flexible` | `heavy_tail` | `duplicates` | `measured` | `few_flexible` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 61810fa6, and this search without abstentions | 0.83 | 0.25 | 14.63 | 37.07 | 0.98 | 0.10 | 59.40 |
| With abstentions | 2.37 | 0.78 | 15.59 | 37.23 | 0.85 | 0.24 | 59.40 |

So the rule costs a pilot up to 1.5 points. At 3,000 homes, two runs per workload differed by -0.6 to +0.4 points.
