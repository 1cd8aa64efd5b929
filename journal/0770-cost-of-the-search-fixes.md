# 0770: What the fixes of 0760-0771 cost

One simulated run each, at 1bc40616 and after these fixes. The latter has the other fixes of that day too. Nothing was measured at 40,000 homes.

`field --seed 9811`, 3,000 homes, workload seed 9801:

| workload | gap in % | time to 1% in s | polls, p95 | not counted exactly | has a bound |
| --- | --- | --- | --- | --- | --- |
| `mixed` | 0.62 to 0.29 | 29 to 40 | 172 to 153 | 21 to 0 | only after |
| `measured` | 0 to 0 | 24 to 24 | 87 to 92 | 1 to 1 | only after |
| `flexible` | 0.50 to 0.29 | 26 to 32 | 185 to 163 | 23 to 0 | only after |
| `heavy_tail` | 2.12 to 1.22 | not reached | 240 to 209 | 1 to 1 | only after |

Plans arrive for 31 s in this seed, which hides most of the initial wait of 0765. A run without late plans pays all of it.

`limits --seed 99001 --seeds 6 --max-agents 2500` met 27 of 27 feasible limits before and 27 of 27 after. Both handled 6 of 6 infeasible ones.
