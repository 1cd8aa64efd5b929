# 0265: Rest days cost little more than they must

On `mixed`, a weight of 0.1 lowers the worst tenth's burden only from 1.00 to 0.93, and raises the peak by 12.7% (journal 0235).
Is that the mechanism or the workload? All figures are for `mixed-5000-1`, with one sequence of seeds.

## What any mechanism must pay

A linear program (HiGHS) gives each home a share of the days for each plan, and minimizes the peak of the mean total. The mean of the
daily peaks cannot be lower. Without a constraint its optimum is 4,222 kW, from 12,278 kW at the default plans.

| constraint on the worst tenth | lowest peak, above that optimum | homes burdened on every day in that solution |
| --- | --- | --- |
| One day in 30 without a burden | 4.4% | 0.0% |
| Two days in 30 without a burden | 10.5% | 0.0% |
| Burden at most 0.933 | 3.8% | 38% |
| Burden at most 0.8 | 19.5% | 28% |
| Burden at most 0.5 | 66.3% | 15% |

The saving is 1.9 times the remaining peak, so resting on 2 days in 30 with no replacement costs 12.7%. Perfect replacement would win back
2.2 points of it. Letting burdened homes yield to unburdened ones therefore cannot help much here.

## Variants, over 30 days in the search model

`b` is the recent burden.

| share of the days that are restricted | highest burden on such a day | worst tenth | mean | burdened on every day | peak above bound |
| --- | --- | --- | --- | --- | --- |
| 0.1 b (the product) | 0 | 0.933 | 0.522 | 0.2% | 12.68% |
| 0.3 b (the product) | 0 | 0.800 | 0.396 | 0.0% | 36.50% |
| 0.13 b^4 | 0 | 0.933 | 0.551 | 2.8% | 11.68% |
| 0.2 b^8 | 0 | 0.924 | 0.534 | 5.1% | 13.53% |
| 0.2 b^2 | 0.5 | 0.921 | 0.549 | 29.1% | 15.60% |
| 0.3 b^2 | 0.75 | 0.937 | 0.571 | 41.7% | 15.30% |
| 0.35 b^4 | 0.75 | 0.938 | 0.579 | 41.3% | 13.67% |
| 0.5 b^4 | 0.9 | 0.955 | 0.585 | 46.9% | 11.74% |
| Just enough for a mean of 0.92 | 0 | 0.947 | 0.569 | 15.6% | 8.33% |
| Just enough for a mean of 0.78 | 0 | 0.811 | 0.436 | 6.8% | 29.17% |

**Wrong guess:** that allowing a milder plan would be cheaper than a full rest. In the files inspected, a car's useful plans cost nearly the
same, so a cap probably excludes them all.

## Decision

The mechanism stays. The last two variants cost about a sixth less per unit of the worst tenth's burden, but leave 7% to 16% of the homes
without any rest day, which is the complaint that the feature answers. The operator's guide states the trade.
