# 0960: A batch that lost a cohort counted as done

**Found by** a sweep of the simulator (0860). Each cause was confirmed at d949a0b7: with only its fix, the seed's trace is the same up to the missing step.

| seed | cause | fix |
| --- | --- | --- |
| `RANDOM` 920970 | Three batches each lost a cohort to silent holders. They used up the unscheduled batches and the last fixed time, and the root then idled beside an offset that it could open | A batch that opens `min_movers` fewer offsets than were available is followed by another |
| `RANDOM_GRID` 920970 | The same, but the lost offset became available again during the last batch | Such offsets count as available. New arrivals do not |
| `RANDOM` 920348 | The checker. Each run numbers its iterations anew, so a reply of the previous run made it judge 40 offsets. The root had tried the only waiting one, which raises the peak by 2 W | `OffsetChecker` keeps the replies of one run. It reads them from the relays' sums, since most offsets are sent in place of a move, as `RANDOM_GRID` 232 then showed |

The first is no matter of `min_movers` 1: with the default settings, one holder that crashes during the last batch left its whole cohort's revisions out.

| option | why not |
| --- | --- |
| Await every holder in the last batch | A dead holder's masks are lost however long the wait |
| Open whatever waits whenever the root idles | Under a stream, each `min_movers` arrivals would be another equation about habitual latecomers |

**Tests.** `PartialBatchTest` fails at d949a0b7. `BatchPolicyTest` has both forms. The three seeds stay in `ScenarioTest`, although later changes reorder them.

No seed reached the checker's exemption for a batch that raises the worst shortfall (0851). `RevisedShiftTest.aBatchDoesNotRaiseTheWorstShortfall` now runs the final checks, and fails without that exemption.

**Cost.** Up to four more batches after one that has lost members.
