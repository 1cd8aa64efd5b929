# Restarting the search after an outage

**Problem.** On 96 hosts, a quarter was cut off from round 0 for 16 s. The run was still at a 2% gap 20 s after it
returned. The search had annealed its smoothing without these homes, and then rejected their large moves.

The table has the mean iterations from the return to a 1% gap, in `SearchModel` with 40,000 agents, the standard faults
and 8 seeds. A quarter is absent for the first 8 / 20 iterations. `+` means that some runs ended above 1%.

| | generated | mixed | flexible |
| --- | --- | --- | --- |
| Continue | 29 / 21 | 21 / 16 | 33+ / 26 |
| `Controller.resume`, as for late joiners | 33+ / 30+ | 29 / 24 | 32+ / 25 |
| A new controller, scaled by the current total | 29+ / 31+ | 11 / 13 | 33+ / 31+ |
| **A new controller, scaled by the total before any move** | 7 / 7 | 10 / 9 | 7 / 7 |

Wrong guess: that `resume` would do. It was mostly worse than doing nothing.

With 5% absent, a restart also took 7-9 iterations instead of 14 or more, so that is the threshold. Only homes that this
root has never heard count, which bounds the restarts. Small rosters were not measured, and are excluded by a minimum of
1,500 homes.

On 560 machines at a 40 ms round trip, the certified gap fell below 1% nine iterations after the last round without the
quarter.
