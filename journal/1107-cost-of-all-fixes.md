# 1107: What the fixes since 25b67d8 cost

Both commits ran the same new seeds in the simulator, alternately, on an otherwise idle machine with 32 cores. ca7a0cc still had the attempt of 1214, which affects only plans past midnight.

**`field`, 3,000 homes.** The table is in docs/performance.md. The gap is smaller: 38 of 42 runs end within 1%, against 32. The median time to 1% has risen from 17 s to 40 s, over different sets of scored runs; the search now waits for late plans (0621).
Only 14 runs have a bound, against all 42, since the bound must now hold for estimates without revealing them (0762, 0961). The median count of homes that are not counted at their instruction is 3.5, against 5.

**`limits --seeds 8 --max-agents 2500`**, from the seeds 127100, 127110 and 127120. In the first two sets, both commits met 74 of 74 feasible limits and handled 16 of 16 infeasible ones.
In the third, 25b67d8 passed all 44 runs in 122 s. ca7a0cc had passed 39 and failed none when a timeout of 125 s ended it.

**CPU** of those simulations together: 2,011-2,156 s per set, against 1,882-1,977 s.

**Formats.** Ledger 6 and wire 5. A reply has 256 more bytes for the guards of 0980 and 1163.
