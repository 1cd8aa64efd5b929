# 0604: What the search's fixes cost

One simulated run per seed, at 25b67d8 ("before") and at 9bca2e6f ("after"). The latter has 0590-0602 and the other fixes up to that commit.
It lacks 0603, the early stop of 0595 and the delayed first move. Nothing was measured at 40,000 homes.

## `field`, 3,000 homes, workload seed 9701

| workload, seed | gap in % | time to 1% in s | polls, p95 | not counted exactly | has a bound |
| --- | --- | --- | --- | --- | --- |
| `mixed`, 9711 | 0.52 to 0.37 | 22 to 39 | 288 to 171 | 0 to 0 | both |
| `heavy_tail`, 9712 | 0.57 to 0.85 | not scored | 242 to 299 | 3 to 2 | only before |
| `measured`, 9713 | 0.25 to 0.25 | 21 to 21 | 80 to 80 | 0 to 0 | both |
| `mixed`, 9714 | 0.51 to 0.42 | not scored | 244 to 340 | 20 to 35 | only before |
| `heavy_tail`, 9715 | 0.26 to 0.24 | not scored | 418 to 442 | 54 to 99 | only before |
| `measured`, 9716 | 0.44 to 0.61 | not scored | 283 to 249 | 3 to 3 | only before |

All twelve runs end within 1%. The four that end with estimates lose their bound (0596). Two have more estimates than before; we did not trace whether that is chance.

## `limits`

| seeds | feasible limits met | infeasible limits proved |
| --- | --- | --- |
| 97001-97010, up to 3,500 homes: before, after, and after with 0603 | 45 of 45 each | 10 of 10 each |
| 98001-98016, 3,000-4,500 homes: after, and after with 0603 | 72 of 74 each | 16 of 16 each |

The misses are feeder limits with a lookahead, in seeds 98005 and 98007. 25b67d8 misses both too; its other 14 seeds were not run.

## Random seeds

At 66d96fef, all 1,200 runs of seeds 960000-960399 of `RANDOM`, `RANDOM_ENROLLED` and `RANDOM_GRID` pass, with the invariant `CLAIMED`.
A review found that the delayed first move makes these scenarios drop some faults. All 450 runs of seeds 950000-950149 had passed before that change.
