# Review of small zones, conditional runs, delivery runs and limits

By a model reviewer who wrote none of it, of 7891512f..e932a147. **Ran** marks an experiment; everything else was only read.

## Leaks and wrong answers

1. **Dry runs isolate a named home (ran).** `meetsLimits` is exact, and withheld totals use no novelty. Among 100 inflexible homes, 40 revised, and 14 dry runs bisected one slot. One more home revised by 1,234 W; the next result minus the measurement was exactly 1,234 W. The manual admits measuring a slot, but not this. Remedy: derive the verdict and proofs from rounded totals, and allow fewer failed `--only-if-met` runs.
2. **Prices reveal a withheld total (ran).** `concealTotal` covers only a first run's first prices. With the same homes, one later poll fitted all slots, up to offset and scale, within 111 W RMS (`variance`), 238 W (its amendment) and 300 W (`peak`). The stated step is 5 kW. Remedy: price only rounded totals while withholding, or withdraw the claim.
3. **Withdrawn readings stay counted (ran).** After 30 of 50 homes withdrew all readings, the next run had the same total, 50 metered homes and none waiting. `MeteredLoads.deriveStatus` should make them wait for their planned load.
4. **Readers can derive a small node's total.** If one transformer's homes join late and alone, the difference of two published totals plus their standard profiles is that total. Late readings and rolling amendments likewise publish sums of five changes. Remedy: publish only differences of enough homes, or say so where members consent.
5. **A first run with `--only-if-met` has an optimized baseline.** Delivery reports it as `BaselinePower`, which understates the flexibility. Only the effect on savings is documented. Remedy: return null.
6. **A dry run has side effects.** For a date after tomorrow, hosts store device plans and fix the forecast. It also ends the date's open delivery run.
7. Grid credentials can list the replicas, through `readWithLocalFallback`.

I found no fault in per-zone floors, the hiding of home ids, the deletion of rolling amendments, repeated readings, the masked deposit, the split rule, the day's and night's counts, or prefetched replies.

## Changed checks

| check | verdict |
| --- | --- |
| `HomeHistoryTest` | Weaker: seed 3033 was deleted instead of kept. It passes (ran) |
| `MqttCommandsTest` | 3 kWh became 9; no reason is recorded |
| `DeviceHistoryTest` | More events. The new 11-hour filter appears to skip only the new long sessions: accepted |
| `GridPlannerTest` | Weaker: random grids no longer have 1-2 unlisted homes; one fixed case remains |
| `LookaheadUpdateTest` | Weaker in liveness, as I5 requires |
| `DeliveryDayPrivacyTest`, `PricedLookaheadTest` | A new base load, justified. The all-zero day is no longer covered |
| `RateControllerTest`, `PacerTest` | Stricter on throughput. No replacement varies the capacity down and up |
| `LedgerGridTest`, `NightLoadsTest`, `PlannerRecipesTest` | Follow changed behavior; as strict |
| `LatePlanTest`, `ScenarioTest`, `DepositTest`, `DevicesTest`, `HouseholdWordingIT`, `CanaryIT` | Stricter |
| The others | Signatures and fixtures; as strict. `OcppIT` was not read |

Between 61810fa6 and 5a654a34 (added tests were judged by name only):

- `WitnessedRestartTest` went with its mechanism. `DemotionTest` has its restarts and an old disk, and the former expected failure.
- `StalledFinalEntryTest` now checks the time after a confirmation, and its stability: as strict.
- `StoredFormatTest` lost its checkpoint lines and the generator of current fixtures. `LedgerConversionTest` compares log and snapshot instead.
- The upgrade tests drop amendments of converted results, as the design says. `UpgradeIT` no longer requires enrolled homes to be counted in the repeated run: weaker.
- `UpgradedRevisionTest` was deleted. I found no direct successor for a charge that must not repeat after the upgrade.
- The other Raft changes are mechanical; the membership tests are new.

## Expected failures that became limits

| case | verdict |
| --- | --- |
| Habitual latecomer | **Accepted:** I5 covers one date, and exact totals give equations. "Only noise" overstates it: all-or-none groups would help, at a cost in liveness. The test requires the exposure, and bounds no varying load |
| Step matching | **Accepted:** no count sees steps. A collector's two sums are a trade-off, not inherent |
| Revisions until the cutoff | **Accepted:** fewer than k changes cannot be opened. The test should require every such home to be reported, not just one, and bound the real gap |
| Return to earlier prices | **Rejected:** I5 needs 8 homes to stay, and the test allows 63. The excess is the coin's cost, which 1903 itself calls not inherent for `InheritedPlanTest`. Keep 26 cars under that known issue |
| Stalled hosts | **Accepted:** I6 forbids waiting. It is an exception to "every `peak` run has a bound" |

## Structure

1. `isDelivery()` occurs on 22 lines of 10 files, and `RunCatalog` has two families of lookups. A run kind should own these rules.
2. Conditional runs branch on 37 lines of 18 files, and host preparation was missed (6).
3. `RunRecord`, at 808 lines, also holds assessments, revised agents and deleted keys. `commitRound` handles four kinds of round.
4. `GridPlanner` and `SmallZoneBuilder` have two zoning algorithms, each with its own placement of the remainder.
5. `energyOrNightMoverCount` has two meanings, and a night move adds artificial counts that `OpeningPolicy` subtracts.
