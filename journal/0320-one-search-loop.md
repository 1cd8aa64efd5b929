# 0320: One search loop, with a Newton step on all prices

**Problem.** Three controllers and four stop rules. An amendment missed an easy cap in 4-8% of runs, a run with a cutoff took 200 polls,
and the signal carried the working total. In the limit sweep the old search met 23 of 26 feasible limits.

**Design.** The cost and each limit are convex terms with prices of their own. One model says how a zone's total follows its prices:
the covariance of its moves, divided by the gain at which a home moves. The root maximizes the dual of that model by accelerated proximal
steps, and approves by the same terms' augmented Lagrangian. So a city limit, a feeder and the peak differ only in their projection.

All figures below are single runs of a throwaway model or of `SearchModel`, on workload seeds 1-4, unless they say otherwise.

## Options for the search

| option, 40,000 homes | iterations to a 1% gap | excess after about 50 polls |
| --- | --- | --- |
| Exact covariance from a sample of homes (0300) | 3-10 | gaps of 0.1-0.5% at 16 polls |
| Newton on the proposals' covariance, approval by the peak, first guess of the gains; `mixed` | 38 | 0.73% |
| The same, approving everything, step corrected by the observed response; `mixed` | 10 | 0.23% |
| One power-law schedule, fitted; all workloads except `measured` | 9-14 | 0.01-0.32% |
| A descent with prices per cohort and strict approval, alone | 5-7, but never on `flexible` | |
| **That descent, then a refinement**; all workloads except `measured` | 5-9 | 0.01-0.14% |

A rejected cohort keeps its pending moves. Its next proposals differ from the others' by far more than chance, which inflated the
estimated move from 20 kW to 70 kW and hid the price error. That is why the refinement first approves by price, and why the move size is a
geometric mean. It is also why the working peak jumps by 20% of the saving when the refinement starts.

## Each change's own gain

| change | before | after |
| --- | --- | --- |
| Correct the step by the observed response; excess on `flexible` | 0.26% | 0.13% |
| A descent after a mass return starts from uniform prices; iterations to 1% after half of 4,096 homes return | 23 or more | 10 |
| The same after a tenth of `mixed` return, and from the start of the schedule | 19 | 9 |
| An amendment approves strictly and prices leaving the inherited plan; homes moved for a cap of 10% on `mixed` and `flexible`, 3,000 homes (seed 1, then 3) | 40%, 56% | 9%, 7% |
| With an alpha, the cost is approved exactly; weighted cost of 360 identical homes (2.28 without weights) | 2.30; the working total collapsed to one plan, at 70.9 | 2.26 |
| A limit's price rises across its margin, up to 1,000 mean prices, instead of saturating at 200 | 130 of 132 limits met | 202 of 205 |
| After a missed limit, strict refinements alternate with ordinary ones; smaller steps for small rosters | 202 of 205 | 314 of 314 on new seeds |
| A regret jump needs 5% more replies, a gap must grow by 30%, and a reload keeps the loop (dropped with the rollbacks); polls of a field run of 600 homes | 687 | 541 |

## Failures and wrong guesses

- **Lower gains would help after a mass return.** A step factor of 0.4 raised the iterations to 1% on `flexible` from 3 to 13. The prices were
  wrong, not noisy: without the returning homes a few slots had carried all of them.
- **Approving everything at the start of a refinement** was worse than approving by price in all five variants.
- **A constant margin with a capped price** made a feasible limit infeasible in the model. All its prices then saturated, and the node was no longer leveled.
- **The pilot.** 120 homes with overnight charging end 6-7% above a central local search (seeds 11-13; 6-13% on seeds 1-2). Each step moves
  at least 32 of 70-120 chargers by a slot or more, which is noise of about 8 kW per slot under a peak of about 200 kW. No gain that we tried changed that.
  Undoing a sum except for a few homes would, but the root could then subtract the two sums.

## Costs

- No round is committed for the first 10-25 iterations of a refinement. On `flexible` and `duplicates` the gap is then above 0.5%.
- Rosters of 1,000-5,000 homes rarely prove a gap of 0.15%, so they take two or three refinements: 116-178 polls.
- Pools have `min_movers` until the proven gap is 1%. Step matching on `mixed` at 2,000 homes rose from 0-0.1% to 0.9% of the homes.
- Later sweeps on new seeds met 443 of 444 feasible limits, and with offsets and batches 366 of 369. One miss (seed 356) ends 26-800 W above its cap with
  the price at its maximum; the rule that no home returns to its inherited plan is the suspect. The others are feeder limits over a lookahead, and were not traced.
- Field runs of 3,000 homes take 165-507 iterations. In a traced run of 600 homes, each return of 0.5% of the roster made the running search forget
  its earlier cycles, so it did not stall. Not tried: pausing after the descent while a reserve is held.
