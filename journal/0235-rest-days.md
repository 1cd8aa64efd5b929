# 0235: Rest days

With unchanged plans, 44 of 65 homes were moved on three days out of three. All figures below are means over 30 days with the same
plans, from `testkit/treeplan burden`, one sequence of tree seeds each. The gap is the share of the possible saving that is lost.

A day's burden is relative to the home's own most costly plan, because local costs are not comparable between homes, and a home
could inflate them.

## Tried: a price on the burden

Each member added to a plan's score: the weight, times its burden of the last 7 days, times the plan's burden, times the most load it can
move, times a scale of the prices. On `mixed` with 5,000 homes:

| variant | weight | burden: worst tenth | mean | local cost: worst tenth | mean | moved | burdened on every day | peak above bound | gap |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| burden, mean price | 1.0 | 1.000 | 0.571 | 28.59 | 6.32 | 68.5% | 54.9% | 0.62% | 0.32% |
| burden, mean price | 3.0 | 1.000 | 0.527 | 27.14 | 5.95 | 63.9% | 44.5% | 3.60% | 1.89% |
| burden squared, mean price | 1.0 | 1.000 | 0.587 | 28.69 | 6.39 | 70.2% | 54.6% | 0.52% | 0.27% |
| burden squared, mean price | 3.0 | 1.000 | 0.556 | 27.44 | 6.12 | 67.4% | 46.2% | 2.59% | 1.36% |
| burden squared, mean price | 10.0 | 0.803 | 0.425 | 20.86 | 4.69 | 56.4% | 10.3% | 31.50% | 16.50% |
| burden, price deviation | 1.0 | 1.000 | 0.573 | 28.64 | 6.33 | 68.6% | 54.9% | 0.58% | 0.30% |
| burden, price deviation | 3.0 | 0.997 | 0.487 | 25.77 | 5.61 | 61.2% | 34.9% | 8.82% | 4.62% |
| burden, price deviation | 10.0 | 0.540 | 0.251 | 12.19 | 2.69 | 38.3% | 1.6% | 81.73% | 42.83% |
| burden squared, price deviation | 1.0 | 1.000 | 0.589 | 28.77 | 6.40 | 70.4% | 54.7% | 0.48% | 0.25% |
| burden squared, price deviation | 3.0 | 0.999 | 0.533 | 26.57 | 5.92 | 66.0% | 37.6% | 5.54% | 2.90% |
| burden squared, price deviation | 10.0 | 0.684 | 0.367 | 17.66 | 3.98 | 50.9% | 4.4% | 49.96% | 26.18% |

**Wrong guess:** that homes would then take turns. The worst tenth stays at its most costly plan on every day until the peak is 30%
higher, presumably because its moves are worth far more than any moderate price. A small weight does lower the mean burden by 8% for a gap of 0.3%,
but that was not the problem.

## Chosen: rest days

A home rests on a share of the days: the weight times its recent burden.

| workload | weight | burden: worst tenth | mean | local cost: worst tenth | mean | moved | burdened on every day | peak above bound | gap |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| measured-5000-1 | 0.0 | 0.836 | 0.100 | 7.39 | 0.80 | 24.6% | 13.4% | 0.00% | 0.00% |
| measured-5000-1 | 0.03 | 0.821 | 0.099 | 7.37 | 0.80 | 25.1% | 6.5% | 0.04% | 0.32% |
| measured-5000-1 | 0.1 | 0.787 | 0.097 | 7.36 | 0.80 | 24.4% | 1.1% | 0.16% | 1.24% |
| measured-5000-1 | 0.3 | 0.707 | 0.093 | 7.47 | 0.82 | 23.4% | 0.0% | 0.41% | 3.26% |
| flexible-5000-1 | 0.0 | 1.000 | 0.739 | 35.59 | 12.18 | 84.5% | 66.2% | 0.14% | 0.05% |
| flexible-5000-1 | 0.03 | 0.995 | 0.732 | 34.91 | 12.09 | 83.4% | 20.6% | 0.80% | 0.30% |
| flexible-5000-1 | 0.1 | 0.933 | 0.715 | 33.47 | 11.79 | 80.5% | 0.2% | 2.30% | 0.87% |
| flexible-5000-1 | 0.3 | 0.800 | 0.648 | 29.83 | 10.79 | 71.4% | 0.0% | 7.32% | 2.76% |
| mixed-5000-1 | 0.0 | 1.000 | 0.618 | 29.78 | 6.59 | 72.1% | 58.8% | 0.13% | 0.07% |
| mixed-5000-1 | 0.03 | 0.995 | 0.597 | 28.62 | 6.39 | 70.5% | 16.4% | 3.20% | 1.68% |
| mixed-5000-1 | 0.1 | 0.933 | 0.522 | 25.97 | 5.70 | 63.9% | 0.2% | 12.68% | 6.64% |
| mixed-5000-1 | 0.3 | 0.800 | 0.396 | 21.25 | 4.46 | 52.0% | 0.0% | 36.50% | 19.13% |
| mixed-40000-1 | 0.0 | 1.000 | 0.568 | 30.02 | 6.56 | 66.9% | 58.5% | 0.03% | 0.01% |
| mixed-40000-1 | 0.1 | 0.933 | 0.505 | 26.64 | 5.83 | 61.9% | 0.3% | 11.57% | 5.93% |

On `mixed`, a gap of 6.6% leaves 0.2% of the homes burdened on every day; the price left 35% at a gap of 4.6%, and 10% at 16.5%. For the worst
tenth's local cost, the price is as good or better at the same gap. Neither is free, so the weight is 0 by default.

- The draw is a secret phase plus the day times the golden ratio. Homes do not rest together, and at 0.1 a fully burdened home rests
  within any 13 days. Independent draws would leave 0.9^30, or 4%, without a rest in a month.
- A resting member chooses from a copy of its plans with its own beta of 1, which also exempts it from covering joins. Sums, checksums
  and digests use the submitted plans. Removing the candidates instead would break on a working plan outside the subset, and the
  certificate would hide what rest days cost.
- The burden is recomputed from the stored instructions when a run opens, one date at a time. A stored running mean would need
  its own file, and rules for amendments and late opt-outs.
