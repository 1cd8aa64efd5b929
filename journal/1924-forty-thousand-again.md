# 1924: Where the time goes at 40,000 homes, again

Warm runs of `fleet benchmark --agents 40000 --seed 23 --gateways 4`, alternating on 32 quiet cores. Between the commits lie the prefetched replies (1920), the shorter annealing (1800), and the features of zones, amendments and delivery.

| | 7891512f | ff14e0c7 |
| --- | --- | --- |
| To 1%, s | 10.3, 8.6, 8.8 | 9.5, 8.6, 8.8 |
| To the last round, s | 30.1, 28.9, 21.6 | 23.7, 21.7, 21.8 |
| Polls per home | 25.1, 24.2, 19.9 | 19.9, 18.9, 19.5 |
| The operator's CPU, s | 106, 91, 83 | 82, 76, 77 |
| A home's median traffic, KB | 59, 55, 50 | 33, 30, 32 |

The time to 1% has not changed. Two runs of the old commit took 45 iterations, and the others 30-34.

The last run of ff14e0c7, with the cores in user + kernel mode until 90% of the homes had finished:

| phase | ends, s | homes done: 50%, 90%, last | leader | followers | gateways | homes | machine idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Round 0 | 3.4 | 1.9, 2.0, 2.1 | 0.3 + 0.1 | 0.1 + 0.1 | 1.5 + 1.1 | 12.8 + 1.3 | 45% |
| Search to 1% | 8.8 | 8.1, 8.8, 8.8 | 0.4 + 0.1 | 0.2 + 0 | 1.8 + 1.4 | 3.7 + 1.4 | 70% |
| To the last round | 21.8 | 21.1, 21.1, 21.1 | 0.3 + 0.1 | 0.2 + 0 | 1.1 + 0.9 | 1.9 + 0.8 | 83% |
| Backups and final entry | 23.3 | 22.6, 23.1, 23.3 | 1.4 + 0.4 | 1.9 + 0.5 | 1.8 + 1.6 | 8.9 + 4.4 | 33% |

**The machines mostly wait.** The 30 iterations take 0.6 s each. Five steps of 85 ms each are latency, so with this number of iterations the search cannot take under 13 s; it took 18.
There is no long tail. What stands in the way is the number of iterations and of steps in each, and 1.3 s between the last reply of round 0 and its commit.
