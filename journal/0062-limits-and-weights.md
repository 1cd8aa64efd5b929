# Limits and weights

**Committed cost.** The violation of the limits is the first term, so a run that has met them never leaves them. Weights
replace the global cost by I-EPOS's weighted sum. Both need only words that the aggregate already has.

**Limits in the private search** are an augmented Lagrangian term on any cost's surrogate, so there is one mechanism. A
peak with limits then uses the smooth controller: with limits that never bind it ends 0.5% (`mixed`) and 1.2% (`flexible`)
above the plain peak.

Test: 8,000 agents; peak, variance and price; three sets of limits that a known selection meets with 0.2-0.5% slack.
Cases of 18 (two workloads) that ended in violation:

| stiffness | multiplier rate | margin | missed | note |
| --- | --- | --- | --- | --- |
| 1 | 0 (penalty only) | 0.1 | 14 | |
| 1 | 0.05 | 0.1 | 9 | |
| 1 | 0.2 | 0.1 | 3 | one peak froze at 12.06 MW, where 9.27 is reachable |
| 0.3 | 0.2 | 0.1 | 4 | variance up to 20% lower than in the row above |
| 1 | 0.08 | 0.3 | 0 | |
| 0.3 | 0.15 | 0.3 | 0 | chosen |

On all six workloads that missed 2 of 54, by 8 and 14 kW summed over the slots. I guessed that the multiplier's cap was
the cause; ten times the cap changed nothing. Growing a violated slot's multiplier by 4% per iteration leaves 1 miss, of
1.1 kW. Classic's greedy comparison missed 3 of the 18, by 1-2 MW.

**Unfairness** is a standard deviation, whose slope is infinite at 0, where default plans usually start. Nobody moved:
with alpha 0.5 the weighted variance stayed at 17.8. Ignoring alpha in the first five iterations gives 7.0. Classic keeps
I-EPOS's rule, and stays at 17.8.

**A home's own beta** cannot enter the committed cost without being revealed, so it only filters that home's proposals.
