# 0013: Approve by price first and by the exact peak later

**Problem.** The gains of 0010 were fitted without faults. With absent members and cohorts, 40,000 generated homes needed
13.4 iterations to a 1% gap, with a p95 of 18. At 150 ms per iteration and one takeover, that misses the target of 3 s.

**Fault model.** A throwaway driver around `SearchModel`. 1% of the homes are offline from the start and 1% from one of
the first four iterations; both are fixed in the bound, which uses the optimal prices of the whole roster. Another 1%
are stragglers, drawn again every 6 iterations. Each run loses 6-15% of the members and about 8-15% of the cohorts per
iteration, some cohorts for three in a row, and one subtree of the root for three. The controller is restored once.

## Causes

The traces split the gap into the regret at the optimal prices and the unevenness of the total.

- **Without faults, the plateau is sampling noise.** In iterations 5-7 of one run, the gap was 1.3-1.4% and the regret
  0.2-0.3%. 7,000-13,000 homes still proposed moves, and the root compared proposals at a smoothing of 1.5% of the spread.
  That is more than the gap, so it did not minimize the highest slot.
- **With faults, the regret stays high.** It was 1.3% in iteration 6 and 0.6% in iteration 12. The root approved a quarter
  of the proposals, so the damping rose fivefold, and the regret floor stopped the annealing from iteration 6 on. The
  likely reason for the rejections is that a cohort that was absent sends one large proposal.
- **Not causes.** The lost preconditioner costs at most 0.2 iterations. The mover floor did not bind, and the comfort phase
  starts after the 1% gap. An earlier amplitude ramp changed the mean by at most 0.3.

## Decision

From 36 cohorts, a plain peak run starts with `Gains.createStartup`. The gains follow the annealing, which is checkpointed
and slows down with the attendance. Below a fifth of the initial smoothing, after 10 or more iterations, the gains of 0010
apply. An evolution strategy fitted the values on generator and workload seeds 1-3.

Iterations to a 1% gap as mean / p95, on generator seed 11 and workload seed 41, which were not used for the fit:

| | generated | mixed | inflexible | flexible | heavy_tail | duplicates | measured |
| --- | --- | --- | --- | --- | --- | --- | --- |
| faults, 60 runs, before | 13.4 / 18 | 12.5 / 15 | 7.7 / 9 | 9.9 / 14 | 14.4 / 23 | 11.8 / 15 | 5.3 / 6 |
| **after** | 7.5 / 9 | 8.6 / 10 | 8.5 / 9 | 6.7 / 7 | 9.1 / 11 | 8.9 / 12 | 4.7 / 5 |
| no faults, 12 runs, before | 8.6 / 11 | 6.1 / 7 | 5.8 / 6 | 6.7 / 8 | 6.3 / 8 | 7.9 / 10 | 3.4 / 4 |
| **after** | 5.6 / 6 | 6.1 / 7 | 6.6 / 7 | 5.8 / 6 | 5.8 / 6 | 6.2 / 7 | 3.3 / 4 |
| their worst excess, %, before | 0.20 | 0.19 | 0.01 | 0.25 | 0.50 | 0.19 | 0 |
| **after** | 0.19 | 0.20 | 0.01 | 0.24 | 0.22 | 0.22 | 0 |

The worst certificate is 0.17% below the bound, before and after.

## Each element's own gain

One group of gains is reset to its value of 0010 per row. Faults, 24 runs, tuning seeds; 0.3 in a mean is noise.

| | generated | mixed | heavy_tail | flexible | inflexible |
| --- | --- | --- | --- | --- | --- |
| **chosen** | 7.8 / 9 | 8.3 / 9 | 8.0 / 9 | 6.8 / 8 | 8.6 / 9 |
| approval smoothing, end value | 9.6 / 11 | 10.4 / 12 | 9.7 / 12 | 8.5 / 9 | 8.7 / 9 |
| approval smoothing, start value | 7.8 / 10 | 8.5 / 10 | 8.3 / 9 | 7.3 / 9 | 8.6 / 9 |
| annealing speed | 8.3 / 16 | 10.6 / 25 | 9.2 / 15 | 6.8 / 8 | 7.8 / 9 |
| initial damping, forecast and multiplier | 9.0 / 12 | 8.8 / 10 | 9.0 / 11 | 7.6 / 10 | 8.6 / 10 |
| step rate | 7.1 / 9 | 9.3 / 11 | 8.6 / 10 | 7.2 / 8 | 9.3 / 10 |
| forecast gain | 8.1 / 10 | 8.3 / 10 | 8.4 / 10 | 7.0 / 8 | 8.8 / 10 |
| damping gain and approval share | 7.9 / 10 | 8.7 / 11 | 8.1 / 10 | 6.8 / 8 | 7.8 / 8 |
| residual rate, regularization and noise | 8.3 / 10 | 8.5 / 9 | 8.2 / 9 | 6.7 / 8 | 8.7 / 10 |
| noise per damping | 7.9 / 9 | 8.6 / 10 | 8.2 / 9 | 6.8 / 8 | 8.5 / 9 |
| amplitude gain and ramp | 7.8 / 9 | 8.4 / 10 | 8.1 / 9 | 6.8 / 8 | 8.6 / 9 |

## What it costs

- `inflexible` needs 0.8 more iterations, with and without faults.
- The mean local cost is up to 1.5% higher. Twice the comfort price recovered half or more of that in a trial; it was not
  adopted, because it also applies to small rosters.
- The committed peak stalls for several iterations when the steady gains take over, and the proof can stop the run soon
  after. `mixed` ends at a mean of 0.18% instead of 0.15%, after 29 instead of 44 iterations. At 1,000,000 agents it
  reaches 1% in 6 instead of 8 iterations, but ends at 0.19% instead of 0.06% (two runs).
- Slow cases get slower (six runs each). With 20 sites of 1,000 homes each, the gap stays above 1% for 55 instead of 37
  iterations, at an equal final excess. Dense Gaussian plans need 110 instead of 73.

## Failures and wrong guesses

The first four were tried alone on four workloads, with gains that needed about 11 iterations.

- **The sum of the rejected proposals in the price step** should reveal the price error that approval hides. It cost up to
  1.4 iterations with the preconditioner and up to 3.3 without.
- **A better subset search.** Tabu search on the quadratic model saved at most 0.2 iterations, and 0.5 with a schedule.
  Starting from all proposals gained nothing. With a schedule, nor did more pair candidates or a first pass at a higher smoothing.
- **Other noise.** High-pass or low-pass price noise, or a different damping per cohort, was no better.
- **Moving the multiplier toward the last forecast** cost 0.7-2.3 iterations.
- **One set of gains for the whole run.** Keeping the end values of an earlier schedule left a final excess of 0.4-1.6%. A
  joint fit of speed and excess needed 9.8 iterations on generated homes.
- **The schedule on small rosters.** At 5,000 homes an earlier fit needed 20-29 iterations instead of 11-16, and at 10,000
  generated homes 29 instead of 15. Interpolating by cohort count still cost up to 4. At 18,500 homes (36 cohorts) the
  chosen one needs 7.7 instead of 11.8, and ends at 0.25% instead of 0.23%.
- **A cyclic approval smoothing after the schedule** did not lower the final excess. Four times the amplitude gain helped
  `flexible` and one `duplicates` seed, and raised one `heavy_tail` seed from 0.22% to 0.38%. That `duplicates` seed (2) ends
  at a mean of 0.32%, and did at 0.31% before.
