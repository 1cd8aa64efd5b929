# 2942: An update before the sweep restarted the annealing

**Found** in a cluster run of 200,000 homes, most of which revised. A tenth of them, all slow, were updated between the samples and the sweep. The search then took 13 more samples and a second awaited sweep of 11 s.

**Causes.** Samples measure no regret, so the first sweep's looked like the jump after a mass return. And the samples took the waiting homes as fixed, so the sweep missed the level by several percent.

**Fix.** A first sweep is no jump, and the annealing counts waiting homes like slow ones, which will follow its prices.

The model of [2940](2940-missed-cohorts.md) with 200,000 homes, 23% slow and 10% waiting; five workloads, two runs each, from the first move to the round within 1%:

| | iterations | polls | seconds | polls in all |
| --- | --- | --- | --- | --- |
| Before | 29.2 | 6.5 | 35.0 | 9.4 |
| No restart | 22.0 | 10.0 | 27.4 | 18.8 |
| And the samples count the waiting homes | 16.9 | 5.1 | 20.4 | 9.8 |
| For comparison: nobody waits | 16.7 | 5.0 | 20.3 | 10.0 |

`FirstGoodTotalTest` fails without either part.

**What remains** of the 20 s: 6 s of samples, 9 s for the sweep that awaits the slow homes, and 5 s of corrections. Without slow homes it is 12 s.
Summing their late replies during the corrections might hide 4-5 s, but the Hessian would have to tell a late whole move from a response to the last step. Not built.
