# 0010: Softmax prices, noisy cohorts and approval at the root

**Problem.** With all cohorts deciding in parallel, the search of 0001 needed 3-46 iterations to a 1% gap and ended up to
0.78% above the bound. The targets are 15 and 0.25%, and every iteration is a round trip through the tree.

**Method.** A throwaway numpy and C prototype, tuned by an evolution strategy on workload seed 1 (5,000 homes, each
copied 8 times; also 5,000 and 1,000 homes). Then the Java classes in `SearchModel`.

## Result

`testkit/treeplan search DIR`, workload seed 31 (not used for tuning), 40,000 agents unless stated. A cell is the
iterations to a 1% gap, then the final excess. Ranges are over three tree seeds; other cells are one run.

| | mixed | inflexible | flexible | heavy_tail | duplicates | measured |
| --- | --- | --- | --- | --- | --- | --- |
| defaults | 7, 0.08-0.10% | 6, 0.01% | 5-7, 0.13-0.17% | 6-7, 0.15-0.16% | 8, 0.16-0.17% | 4, 0.00% |
| iterations until the stop | 28-65 | 28-31 | 37-42 | 53-65 | 56-94 | 30 |
| certificate below the bound, worst | 0.04% | 0.01% | 0.08% | 0.06% | 0.09% | 0.00% |
| `--subtree-feedback` | 6, 0.11% | 6, 0.01% | 6, 0.17% | 7, 0.17% | 7, 0.17% | 4, 0.00% |
| `--drop-rate 0.05` | 6, 0.06% | 6, 0.00% | 7, 0.11% | 7, 0.11% | 10, 0.17% | 4, 0.00% |
| `--drop-rate 0.2` | 11, 0.06% | 9, 0.00% | 19, 0.09% | 10, 0.06% | 14, 0.16% | 7, 0.00% |
| `--late-share 0.35`, from the join | 4, 0.08% | 4, 0.00% | 5, 0.18% | 10, 0.12% | 5, 0.18% | 1, 0.00% |
| 5,000 agents | 11-13, 0.25-0.29% | 6-7, 0.02-0.04% | 14-17, 0.41-0.54% | 11, 0.00% | 16, 0.62-0.74% | 9-20, 0.02-0.03% |
| 1,000 agents | 20-44, 1.0-1.3% | 16-34, 0.7% | 30-37, 1.5-2.2% | 15-44, 0.1-0.2% | 24-29, 1.9-2.2% | 4-12, 0.00% |
| 1,000,000 agents (`--copies 25`) | 7, 0.06% | | | | | |
| mean local cost without / with comfort | 6.70 / 6.56 | 3.24 / 2.85 | 12.96 / 12.62 | 24.35 / 24.25 | 8.49 / 8.42 | 2.56 / 0.87 |
| homes moved without / with comfort | 67 / 60% | 63 / 52% | 85 / 81% | 67 / 65% | 85 / 83% | 54 / 15% |

Subtree feedback no longer saves iterations, so cohorts decide in parallel. The late-join run on duplicates used all 200
iterations, because its proven excess stayed at 0.26%.

## Each element's own gain

One element is removed per row, on the tuning data. Differences of one iteration or 0.03% are noise.

| Java, one seed, at most 60 iterations | mixed | inflexible | flexible | heavy_tail | duplicates |
| --- | --- | --- | --- | --- | --- |
| **chosen** | 6, 0.10% | 5, 0.00% | 6, 0.17% | 6, 0.17% | 7, 0.20% |
| one merged proposal per subtree | 18, 0.22% | 6, 0.00% | 12, 0.41% | 12, 0.28% | 13, 0.25% |
| one solver step (no real preconditioner) | 7, 0.12% | 6, 0.00% | 9, 0.19% | 9, 0.18% | 8, 0.24% |
| no faster annealing at high approval | 8, 0.09% | 9, 0.00% | 7, 0.16% | 8, 0.15% | 9, 0.16% |
| no paired flips | 6, 0.12% | 5, 0.00% | 6, 0.16% | 8, 0.17% | 7, 0.19% |
| no regret floor under the smoothing | 6, 0.10% | 5, 0.00% | 6, 0.23% | 6, 0.16% | 7, 0.19% |
| no price step for violated slots | 6, 0.09% | 5, 0.00% | 6, 0.16% | 6, 0.17% | 7, 0.23% |

The regret floor also halves the certificate's error on flexible and duplicates. The price step is within noise here; it
stays because one run on duplicates spent 25 iterations 1-2% above the bound without it.

| prototype, mean of three seeds, 40 iterations | mixed | flexible | duplicates |
| --- | --- | --- | --- |
| reference | 7.0, 0.14% | 7.3, 0.27% | 7.7, 0.21% |
| no price noise per cohort | 10.0, 0.20% | 13.7, 0.95% | 17.0, 0.84% |
| noise correlated between slots | 7.7, 0.16% | 8.0, 0.44% | 8.0, 0.38% |
| a fixed high-pass filter instead of the covariance | 9.7, 0.63% | 13.0, 1.40% | 11.3, 0.62% |
| momentum 0.1 | 8.7, 0.24% | 10.7, 0.89% | 10.7, 0.35% |
| the same damping in all cohorts (adopted) | 7.7, 0.14% | 6.7, 0.24% | 7.7, 0.21% |
| damping not weighted by price (adopted) | 7.7, 0.14% | 7.3, 0.28% | 8.7, 0.23% |

## Failures and wrong guesses

- **Selection below the root.** At 200,000 agents, collectors first kept their best subset, scaled by their share of the
  roster: 0.55-2.9% excess after 40 iterations on four workloads. Giving adjacent cohorts the same noise and merging
  their proposals unselected gave 0.06-0.27% after 30.
- **One set of gains.** Gains for 78 cohorts left 1,000 homes 6-27% above the bound on four workloads. Separate fits at
  2, 9 and 78 cohorts moved mostly monotonically, so `Gains` interpolates. Heavy-tailed seed 1 still ends 10% above.
- **Damping large sites from the start.** It removes noise late in a run, but with ten sites of 1,000 homes each mixed
  ended at 4.0%. Ramping it in gave 0.005%; three other workloads stay at 1.2-1.6%. With two cohorts the ramp hurt
  (9% to 27% on heavy_tail), so it is off there.
- **Lowering the damping quickly.** 61 identical homes missed the optimum in 37 of 500 runs, because each sharp drop made
  them herd. With a factor of at least 0.75 at two cohorts, 1 of 500 does. Of 200 random rosters of 8 agents, 127 reach
  the exhaustive optimum; the mean excess is 0.85%.
- **Annealing at full speed under drops.** At a drop rate of 20%, scaling the steps by attendance cut 21-28 iterations to
  16-20 on the four hard workloads.

## Variance

The same controller, with the gradient as prices. The reference is a C model of classic I-EPOS after 40 iterations (the
better of fanout 2 and 4), on workload seed 2, which was also used to choose the last change below.

| | mixed | inflexible | flexible | heavy_tail | duplicates | measured |
| --- | --- | --- | --- | --- | --- | --- |
| iterations to match it | 12 | 18 | 11 | 11 | 11 | never |
| variance after 40 iterations | -0.08% | -0.0002% | -5.3% | -0.07% | -3.3% | +0.000002% |

Tying the damping of large sites to the smoothing froze them (129 iterations on heavy_tail); it is tied to the initial
spread instead. Adding each home's own curvature to its damping gained nothing. Classic I-EPOS stays better at 1,000
homes (by 0.01-8%) and on dense Gaussian plans (40,000 agents: from 3.8e14 to 1.9e10, against 4.6e11). There, one batch
of 32 movers is as large as our remaining error.
