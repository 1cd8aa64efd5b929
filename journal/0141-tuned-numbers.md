# 0141: What each number of the cycle search gains

All figures are from the throwaway C++ model of 0140, on tuning seeds, as means over the six workloads. One element is
removed per row. Differences of 0.2 iterations, 0.005% of excess, or 2 iterations at 5,000 agents are noise. CMA-ES fitted
the values of each ramp jointly, so a row shows what an element gains, not that its value is the best.

| 200 iterations | iterations to 1% (36 runs) | excess %, mean / worst (12) | local cost above bound %, mean / worst | 5,000 agents (36): iterations to 1%; excess % |
| --- | --- | --- | --- | --- |
| **reference** | 5.6 | 0.020 / 0.046 | 1.0 / 1.3 | 13.5; 0.15 |
| no private choice noise | 5.5 | 0.038 / 0.142 | 2.1 / 7.6 | 14.4; 0.24 |
| approval smoothing not raised by the offered gain | 7.8 | 0.020 / 0.046 | 1.1 / 1.3 | 14.8; 0.14 |
| no mover target in cycles | 5.6 | 0.031 / 0.100 | 1.2 / 2.2 | 13.5; 0.16 |
| no feedback from approval to the damping | 6.0 | 0.021 / 0.047 | 1.2 / 1.4 | 21.4; 0.25 |
| no violation step in cycles | 5.6 | 0.023 / 0.046 | 1.1 / 1.8 | 13.5; 0.18 |
| no residual rate in cycles | 5.6 | 0.024 / 0.055 | 1.2 / 2.0 | 13.6; 0.16 |
| regularization at its end value throughout | 5.6 | 0.203 / 1.221 | 2.8 / 10.8 | 13.1; 0.15 |
| a constant comfort share | 5.6 | 0.024 / 0.056 | 2.4 / 22.4 | 13.5; 0.17 |
| no comfort share | 5.5 | 0.014 / 0.036 | over 8 / over 99 | 14.9; 0.13 |
| cycles start with 60 times the amplitude gain | 5.6 | 0.047 / 0.243 | 1.6 / 3.8 | 13.5; 0.20 |
| cycles start with 1/45 of the approval smoothing | 5.6 | 0.052 / 0.232 | 2.1 / 4.1 | 13.5; 0.24 |
| no noise per cohort in cycles (**deleted**) | 5.6 | 0.020 / 0.044 | 1.0 / 1.3 | 13.4; 0.15 |

The next tables are from an earlier fit, which had more numbers.

| descent: iterations to 1% | no faults (60 runs) | drop rate 0.1 (36) |
| --- | --- | --- |
| **reference** | 5.5 | 7.3 |
| residual rate: constant; none | 6.6; 10.2 | 9.1; 11.6 |
| step rate: constant; none | 6.7; 7.5 | 9.4; 9.5 |
| constant forecast gain | 6.8 | 8.3 |
| constant noise; no initial noise | 6.8; 7.7 | 8.6; 7.6 |
| no choice noise | 5.6 | 8.0 |

| 5,000 agents, without the dependence on the cohort count of | iterations to 1% (48 runs) | excess % |
| --- | --- | --- |
| **reference** | 15.7 | 0.18 |
| the descent's amplitude gain; its approval smoothing | 21.8; 18.0 | 0.17; 0.18 |
| the cycle's steps; regularization; choice noise | 19.5; 17.2; 15.7 | 0.86; 0.22; 0.26 |

The descent's violation step gains only after an outage (9.2 iterations instead of 10.6) and with slow homes (44 instead
of 47). Its damping's dependence on the cohort count saved 4 iterations at 5,000 agents in the pruned fit.

**Deleted, because each gained nothing by itself:** a limit on the price step; the regret in the first descent's error estimate, and that
estimate's smoothing; an initial multiplier; error exponents for the regularization, approval smoothing, damping and choice
noise; curved ramps; a damping ramp; a fixed minimum of movers; separate cohort exponents for each step gain. The startup
schedule of 0013 is gone too.

**Kept without a measured gain of their own:** the cohort factors of the cycle's final amplitude gain and of the descent's
choice noise, and the guards `MIN_ERROR_SHARE`, `MAX_JUMP_SHARE`, `MIN_DAMPING_RATIO` and `DAMPING_RELAXATION`. The numbers
of `AnnealingPolicy` are those of 0010 and 0011, and were not measured again.
