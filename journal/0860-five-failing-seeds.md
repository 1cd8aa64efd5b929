# Five of 3,000 new simulator seeds fail (open)

Seeds 920001-921000 of `RANDOM`, `RANDOM_ENROLLED` and `RANDOM_GRID`, at 87ff64d2. I read each trace, but confirmed no cause and built no fix. Each row has an expected failure in `ScenarioTest`.

| seed | trace | at 1bc40616 |
| --- | --- | --- |
| `RANDOM` and `RANDOM_GRID` 920970 | Sixteen late homes. In `RANDOM`, five of them are unreachable from 21 to 30 s, and the run closes at 32.6 s without four offsets | `RANDOM` passes |
| `RANDOM` 920348 | A second amendment stops at its deadline, with eight homes that have lost their plans. The checker judges 40 agents, so `findWholeBatch` may include replies of earlier runs | Passes |
| `RANDOM_ENROLLED` 920562 | Two faulty roots open round 0 with 20 and then 11 homes, and both were members. No third batch is released | Passes |
| `RANDOM_ENROLLED` 920357 | `PRIVATE`, after three overlapping batches and two changes of the root in an amendment | Fails |

A seed's faults depend on the product's timing, so passing earlier does not show a regression. For the same reason, T2's `RANDOM` 710546 and `RANDOM_GRID` 121 and 710629 now pass without a fix.
