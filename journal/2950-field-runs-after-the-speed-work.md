# 2950: 40,000 homes under field conditions still need 23 s

One simulated run per workload, in one zone, on new seeds without revisions until the cutoff. The time is to 1%, from the gate or the last arrival. Polls and iterations are of the whole run.
Each pair is ef238223, then 8a8958ab. The two runs with an outage near the gate are of f352c8da instead.

| workload, seed | slow homes | seconds | final gap, % | polls | iterations |
| --- | --- | --- | --- | --- | --- |
| `mixed`, 601, outage | 8% | 22.8, 23.4 | 0.06, 0.05 | 76, 78 | 71, 73 |
| `flexible`, 603 | 24% | 23.8, 25.6 | 0.28, 0.34 | 79, 79 | 83, 83 |
| `inflexible`, 604 | 18% | 13.2, 20.7 | 0.03, 0.02 | 77, 74 | 78, 71 |
| `heavy_tail`, 605, outage | 19% | 30.2, 27.8 | 0.05, 0.02 | 79, 168 | 80, 185 |
| `duplicates`, 606 | 19% | 32.9, 22.0 | 0.18, 0.41 | 228, 79 | 257, 79 |
| `measured`, 607 | 12% | 18.7, 18.8 | 0.00, 0.00 | 76, 79 | 74, 75 |
| `few_flexible`, 608 | 7% | 29.0, 30.4 | 0.00, 0.00 | 78, 78 | 72, 67 |
| Median | | 23.8, 23.4 | 0.05, 0.02 | 78, 79 | 78, 75 |
| Worst | | 32.9, 30.4 | 0.28, 0.41 | 228, 168 | 257, 185 |

**The speed work has not changed this distribution.** The target is a median of 12 s and at worst 20 s. The runs with many polls refined again after their first bound.
On seed 604, only the newer run lost its root during the search. A second pair of `inflexible`, seed 609, took 16.3 and 16.2 s.

## The run with a long outage

`heavy_tail`, seed 4, took 32 s and 76 polls on ef238223, 76 s and 156 polls on 701b4699, and 51 s on 8a8958ab. The search began with nine homes in ten.
The update of the others raised the regret, which restarted the refinement, and no round could come before the last update, 41 s after the outage.
f352c8da postpones the gate until the homes have returned, and takes 27 s and 76 polls. `RootTest` fails if the gate closes while they return.

## What stands in the way

- The first move ends 2-3 s after the gate, and the field pauses the root for 5 s. A refinement with slow homes then needs 5-35 iterations of 0.5 s ([2943](2943-refinement-with-slow-homes.md)).
- On seeds 604, 606 and 608, the last few pending homes, and on two of them a new root, kept the gate's update open until 20-25 s after the gate. No round comes before it ends.
- The estimated gap lags. In `SearchModel` with 20% slow homes, the total is within 1% after 15 iterations, and the estimate after 26 (geometric means over the seven workloads).

## Tried and not kept

| attempt | result |
| --- | --- |
| Estimate the gap at the narrowed latest prices instead of their average, in the first half of a refinement | A model of it gave 17 iterations instead of 24. In the field runs above, `measured` gained 3 s, four others had the same first round, and that of `heavy_tail` came at 3% instead of 2%. `flexible` was not completed |
| Narrow the average prices by a power of 4 | The model's estimate fell below 1% at true gaps of 2% and more |
| An annealing instead of the refinement, with 20% slow homes | 21 s against 16 s in the model, on five workloads |
| A descent first, with the same | 29 s |

**Wrong guess:** that the model's gain was a tighter bound. Its largest gains came in the iteration after the root's pause, with estimates of 0, presumably because late replies carry regrets at earlier prices.

Not attempted: overlapping the sweep that awaits the slow homes at 200,000 homes ([2942](2942-update-before-the-sweep.md)).
