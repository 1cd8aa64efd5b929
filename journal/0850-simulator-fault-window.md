# The search delay had moved the search out of the simulator's faults

Found by a model reviewer of the changed tests. `RandomFaults` dropped every fault after 10 s. Since journal 0621 a first run waits for
arriving plans, so fewer faults hit its search, although no test had changed.

| `RANDOM` seeds 1-80 | faults after the first move |
| --- | --- |
| 25b67d8 | 183 |
| With the search delay | 138 |
| Faults of moves and the noise end later by the delay | 157 |
| Also, a timed fault during the delay is repeated after the first move | 172 |

I did not trace the other 11; faults that a poll for offsets triggers now tend to fall into the delay. No fault was removed, and the cutoff
did not move, so a delayed run has 15-30 s instead of 30 s to recover.

A later cutoff was no option: the delay grows with the window, and runs without one would get more time than before. Extending the seeds with
a 65 s fault failed seed 33, because a power loss then lasted until the close. Their faults already outlast any delay, so they are unchanged.

`FaultCoverageTest` requires a mean of two such faults per seed, which 138 misses.
