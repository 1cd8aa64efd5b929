# 0966: What the fixes of 0960-0964 cost

One simulated run each, at d949a0b7 and at bcb3dd00, which has other fixes too. `field` was not run at 40,000 homes.

`field`, 3,000 homes of `generate --seed 9901`:

| seed | gap in % | time to 1% in s | polls, p95 | not counted exactly | has a bound |
| --- | --- | --- | --- | --- | --- |
| 9911 | 0.92 to 0.97 | not scored | 320 to 337 | 53 to 53 | only before |
| 9912 | 0.21 to 0.41 | 36 to 35 | 162 to 129 | 1 to 1 | only before |
| 9913 | 0.49 to 0.37 | 29 to 55 | 178 to 175 | 1 to 0 | both |
| 9914 | 1.21 to 1.42 | not scored | 197 to 190 | 78 to 27 | only before |

Simulated homes have a power limit of 1 GW, so a single estimate leaves no bound (0961). At the default of 100 kW, about 13 estimates would outweigh this peak of 2.6 MW.

`limits --seed 99101 --seeds 6 --max-agents 2500` met 28 of 28 feasible limits and handled 6 of 6 infeasible ones, before and after.

Of seeds 970001-970250 of `RANDOM`, `RANDOM_ENROLLED` and `RANDOM_GRID`, 749 of 750 pass. `RANDOM` 970136 violates `PRIVATE`, and fails at d949a0b7 too.

On real processes, the scripts of A13, C4 and 0964 hold. Both `k7` scripts of C13 fail; one of them held before 0961.
