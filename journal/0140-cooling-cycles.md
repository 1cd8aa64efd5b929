# 0140: Converge the prices first, then freeze loads by size

**Problem.** The search ended up to 0.32% above the peak's bound and 3-10% above the local cost's. The targets are 0.1% and
2%. Running it for 600 iterations left 0.11-0.15% on four workloads, and local costs as before. Its traces showed why: large
loads froze while the prices were still wrong, and approval by the peak then hid the price error from the controller.

**Method.** A throwaway C++ model of the search, fitted by CMA-ES on workload seeds 1-8. Then the Java classes.

| option, C++ model, tuning seeds | `flexible`: excess %, worst local cost above bound % | `duplicates` |
| --- | --- | --- |
| All gains as powers of the measured error, 100 iterations | 0.147, 5.3 | 0.231, 3.4 |
| That descent, then a cycle: approve by price, then freeze by size | 0.049, 1.1 | 0.137, 2.6 |
| A later fit on six seeds: one cycle of 145 iterations; one of 375; three of 120 | | 0.093; 0.077; 0.081 |
| **One of 145, with private noise in each member's scores** | | 0.047, 2.1 |

Without the noise, a sum's 96 movers are identical homes that make the same change, which is larger than the remaining
error. With it they make different small changes that mostly cancel.

## Result

`SearchModel`, workload seeds 71-73 (71-78 for `heavy_tail` at 5,000), 4-24 runs per cell; before / after. No fit used these
seeds, but one choice did: the first forecast was lowered by a fifth after comparing descents on seeds 71 and 72 as well.

| | `mixed` | `inflexible` | `flexible` | `heavy_tail` | `duplicates` | `measured` |
| --- | --- | --- | --- | --- | --- | --- |
| Worst excess, % | 0.21 / 0.026 | 0.013 / 0.006 | 0.24 / 0.048 | 0.26 / 0.030 | 0.32 / 0.044 | 0 / 0 |
| Worst local cost above bound, % | 5.7 / 1.5 | 3.1 / 1.2 | 10.0 / 1.4 | 6.9 / 1.3 | 7.6 / 1.1 | 5.4 / 1.1 |
| Both, with `Effort.QUICK` | 0.030, 1.5 | 0.026, 3.8 | 0.060, 2.2 | 0.048, 2.3 | 0.090, 2.5 | 0, 2.1 |
| Mean iterations until it stops | 31 / 58 | 31 / 62 | 141 / 60 | 83 / 59 | 106 / 72 | 28 / 66 |
| Mean iterations to 1% | 6.0 / 6.0 | 6.5 / 7.0 | 5.5 / 6.3 | 6.8 / 6.8 | 7.2 / 7.3 | 3.0 / 2.3 |
| The same at a drop rate of 0.1 | 7.0 / 6.3 | 8.0 / 6.8 | 6.5 / 7.3 | 7.3 / 6.5 | 6.8 / 7.2 | 4.0 / 4.0 |
| 5,000 agents: worst gap, % | 0.25 / 0.06 | 0.12 / 0.07 | 0.33 / 0.06 | 1.84 / 0.75 | 0.64 / 0.12 | 0.50 / 0.05 |
| 5,000 agents: mean iterations to 1% | 12 / 11 | 8 / 10 | 15 / 14 | 30 / 31 | 12 / 20 | 12 / 7 |

The "before" of `heavy_tail` at 5,000 is from seeds 1-8. The old model dropped subtrees and the new one drops pools, so the
drop row is only roughly comparable. An earlier build had one run of nine on `duplicates` at a local cost of 2.2%.

## What it costs

- Between the descent and the end of the first cycle, about 35 iterations commit nothing.
- A start from a nearly level total is slower: with 1-5% of the homes displaced, a quick search took 114-200 iterations.
- The committed peak is closer to the bound, which leaves late joiners less room under it.
- At 1,000 homes cycles ended 4-7% above the bound on `heavy_tail`, so rosters below 4,000 keep the search of 0010.

## Failures and wrong guesses

- **A trust region on the price step** should have made cycles safe. A limit of 0.1 in the logarithm raised the excess on
  `duplicates` from 0.085% to 0.82%, probably because low prices need large relative changes.
- **A hotter start** won the fit, but diverged on `duplicates` with 160 covariance samples instead of 400. The chosen start is
  3-7 times cooler, with 240 samples.
- **A new root** has no covariance. Clearing it in 5% of the iterations gave 0.26%; scaling the step by the sample count, 0.08%.
- **A second statistic**, to steer the comfort price by the peak that it sacrifices, jumped a hundredfold between iterations on
  `duplicates`. A fixed share of the peak saved needs no statistic.
- **Rejected proposals in the price step** gained nothing here either.
