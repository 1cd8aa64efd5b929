# 2943: No faster refinement for slow homes

**Problem.** With over 4% slow homes, 40,000 refine, and need 13-35 iterations of 0.5 s to 1%, where a descent without them needs 4-9.

`SearchModel`, 15% of the homes 1-12 iterations late, 2% missed cohorts. Geometric mean of the iterations to 1% on `mixed`, `flexible`, `heavy_tail` and `duplicates`, two runs each:

| attempt | iterations |
| --- | --- |
| Unchanged | 26.1 |
| Unchanged, with only 4% slow homes | 19.4 |
| Slow homes answer the average prices | 25.4 |
| Slow homes move at any gain | 25.3 |
| Slow homes get their first poll in iteration 4, or 7 | 27.9, 31.6 |
| A descent of four iterations without them first | 34.2 |
| The whole schedule three times as fast at first | 25.3 |
| 16 early gains fitted, on a new seed and all seven workloads, with a pause of the root | 12.0 against 14.4 |

The fit narrows the prices three times as fast, but keeps the multipliers' rate. It took `mixed` from 22 to 13 iterations and left `flexible` at 24.
It also raised the polls from 67 to 86 and the local cost by 1.3%, so **nothing was changed**.

**What stands in the way.** A slow home's first reply follows the first prices, which know only the default plans. On `flexible` it needs a second turn, which the slowest complete after 12 s.

**Without faults,** the descent reaches 15%, 7%, 3%, 2.5%, 1.2% and 0.7% on `mixed`. A target of 5 s leaves time for two or three of those six iterations. Its gains are already fitted, and nothing was tried on it.
