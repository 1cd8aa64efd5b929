# 0222: Step matching in zones

**Problem.** Pools stop at a zone. At 40,000 homes in 20 feeders (`mixed`, stress grid, seed 1, 100 stand-in hosts), the
audit passed, but step matching recovered a change of 0.545% of the homes. Without a grid it was 0.033%.

| option | homes recovered | search |
| --- | --- | --- |
| Open every pool of 32 movers | 0.545%; 0.118% from the published node totals | Limits met |
| Withhold pools below 96 movers, and lower that zone's damping | Not measured | `mixed`, `flexible` and `heavy_tail` all missed their limits within 100 iterations |
| The same, only in zones without prices | 0.448%; 0.080% from the published totals | Limits met in 10 of 10 runs; gaps as before on `mixed` and `flexible` |

The last is used. **Wrong guess:** that it would leave about 0.2%. About 8 of the 20 zones have prices on this grid; that
they account for the rest is likely, but was not measured. Each figure is one run.
