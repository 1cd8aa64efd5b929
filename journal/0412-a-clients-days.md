# 0412: Amendments, a week and a grid through the CLI and HTTP

40,000 stand-ins on 4 hosts and 3 replicas, no faults, one run each, on 32 cores that other work kept at a load average of 30 to 120.

## A cap from 19:00 to 21:00, on `mixed`

| base | cap | highest capped slot | changed homes | command |
| --- | --- | --- | --- | --- |
| Flat prices, 97.53 MW | 92.65 MW | 90.53 MW | 745 | 12.4 s |
| That amendment | 86.00 MW | 85.79 MW | 1,111 | 13.6 s |
| Peak-optimal from 17:15, 79.79 MW | 78.19 MW | Proved infeasible; exit status 3 | 0 | 27.1 s |

Each total equaled the sum of the selections, and no elapsed slot changed.

## Seven days

Metered Swiss weeks. 40% of the homes draw an overnight charging session from Trondheim each day, with up to 8 starts in a 36-hour plan.
Each day includes the previous selection's load after midnight, and each total equaled the sum of the submitted plans at the selected indexes.

| day | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Peak of the default plans, MW | 114.3 | 109.3 | 112.7 | 121.6 | 119.3 | 114.1 | 110.7 |
| Real peak, MW | 95.2 | 96.6 | 101.9 | 103.1 | 113.1 | 112.3 | 110.0 |

The product's certified gap was below 0.001% on each day. No independent bound was computed this time.

## A stress grid

`mixed`, a congested fraction of 0.25, seed 4101: 23.9 s. Recomputed outside the product, all 4 substations and 20 feeders are within their limits (5 were not), at a gap of 0.03%.
33 of the 216 transformers, which are too small to be enforced, stay overloaded (62 were). A second run exported 24 UFTP files.

## Files and pages

Variants of a plan file: 10 of 11 read correctly, and the empty one was refused. Of an enrollment list: 43 of 62, and 19 were refused with their cause. None was misread.

In Chromium, a home whose car charged at 02:00 read "your highest use, 700 W" and saw no device, because the page cut its plan at midnight.
A late home was not told of its estimate. An amendment's lower bound, 491 kW beside a peak of 645 kW, looked like a failure. The pages now cover all three.
