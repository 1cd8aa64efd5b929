# 1002: Three of 3,000 new simulator seeds fail (open)

Seeds 931001-932000 of `RANDOM`, `RANDOM_ENROLLED` and `RANDOM_GRID`, at 4b89e00b. All three violate `PRIVATE` with `min_movers` 2. I printed each batch's offsets, also for a seed that another model author had found.

| seed | cause |
| --- | --- |
| `RANDOM_ENROLLED` 931327; `RANDOM` 970136 | All but one home of a batch repeat the same revision in the next batch. This is journal 0801's leak with the factor 1 |
| `RANDOM` and `RANDOM_GRID` 931233 | Late home 26 has by chance exactly the energy of its standard profile in the six unfrozen slots. It is released beside one other home, whose energy the sum then gives |

I built no fix for the second. Counting only first plans whose energy differs would tell the operator that it equals the declared one, and would keep homes with an exact declaration out of round 0.

`RANDOM_GRID` 980123, from another sweep, is not traced. `TotalPair.isInherited` compares frozen slots too, so it may be a defect of the audit.

**Tests.** Three expected failures in `ScenarioTest`.
