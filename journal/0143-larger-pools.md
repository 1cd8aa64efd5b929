# 0143: Pool to nine times min_movers

**Problem.** With the cycles of 0140 and the pools of 0071, step matching recovered 0.44% of 40,000 homes; the target is 0.1%.
The old search was not measured on the same protocol at this size. At 5,000 homes both give 0.84%.

Workload seed 71; one run of `testkit/treeplan privacy` on `mixed`, and three of `SearchModel` per workload.

| movers per pool | homes recovered | worst excess; local cost above bound | iterations to 1%: `mixed`, `flexible` |
| --- | --- | --- | --- |
| 96 (search figures from 0140) | 0.44% | 0.048%; 1.5% | 6.0, 6.3 |
| 192 | 0.128% | 0.052%; 1.5% | 6.7, 7.0 |
| **288** | 0.038% | 0.058%; 1.8% | 7.3, 7.0 |

Privacy is a promise, so it is worth about one iteration. The figures of 0140-0142 are with pools of 96.
