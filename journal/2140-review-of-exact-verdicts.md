# 2140: Review of the changes since d1a85489

By a model reviewer who wrote none of them.

**Ran:** 44 cases of `WithheldUpdateTest`, `RepeatedFirstRunTest`, `HolderTest`, `CollectorTest`, `SmallZoneChangeTest`, `RemainingExposureTest` and the reveal test, all passing; 100 search seeds; the experiment below. The rest was only read. Not reviewed: `ConditionalRunTest`, `RollingAmendmentTest`, the benchmarks, `PlanCatalog`, and some smaller test changes.

## Dry runs isolate a named home

Of 100 enrolled homes, 33 are flexible, and k is 32. Bisecting dry amendments finds the lowest cap that one slot meets: 233,967 W. One home revises, so it waits and cannot move. The lowest cap is then 237,568 W. **The difference, 3,601 W, is exactly its appliance**, after 37 of the 100 permitted runs.

With 36 or 60 flexible homes, the search's randomness spoiled the bisection. The boundary verdicts are equally exact at d1a85489, so this is no regression. But the manual admits only "one slot of their sum". Remedy: permit few discarded runs, or record withheld moves.

I found no wrong total or isolating combination in the repetition, the reveal check, sixteen coins, narrow words, 51 pools, early keys or kept replies. A narrow overflow fails the checksum, and each recorded total still voids held replies.

## Changed checks

| check | verdict |
| --- | --- |
| `RemainingExposureTest` | **Rejected:** a limit was raised after a failure. Require at most 4 homes in all over seeds 300-315, the old figure |
| `DisclosureAudit` | Accepted: it exempts only the energy of moves. Add a case that differs by one home |
| `ConditionChecker` | As strict for revealed totals, and stricter for updates |
| `SearchQualityTest` | Six seeds are weaker, but accepted: I ran all 100, and each met its limit |
| `SampledSearchTest`, `ScenarioTest` | Expected failures now pass unchanged |
| `InheritedPlanTest` | Two cases in one expected failure mask each other. Split them |
| `ObserverAudit`, `DeliveryChecker`, `HolderTest`, `LookaheadUpdateTest` | Stricter |
| `WaitingChecker`, `LivenessChecker`, `ReplyDecoder`, `RunTranscript` | Justified corrections |
| `DeviceHistoryTest` | Its minimum energy is now what still fits. Plausible, but no reason was recorded |

## Limits

| limit | verdict |
| --- | --- |
| A small zone in the total (2061) | **Accept.** It follows from exact public totals and a small k that its homes have accepted |
| Downtime counts as followed | **Reject in part.** It is inherent without a measurement. But report that energy as unverified, and use an OCPP charger's meter |
| No backup without a result | **Reject.** Confirmed events are lost. Back up devices per home, independently of results (1941) |
| A bare `plugged_in` is an arrival | **Accept.** The event cannot tell staying from returning, and `energy_kwh` can |
| Homes wait after a failed `--only-if-met` | **Accept.** An exact verdict and a total without one home would isolate it |
| No dry first run with enrolled homes | **Accept,** for the same reason |
