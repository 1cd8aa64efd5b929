# Second review of withheld totals, backups and recovery

By a model reviewer who wrote none of it, of e932a147..320974eb, and 487bb5c9. **Ran** marks an experiment; everything else was only read.

## Leaks and wrong answers

1. **Dry runs still isolate a home (ran).** The rounding boundary is fixed. An operator with one home of its own bisected it in 16 dry runs, and measured a withheld slot exactly. Another home revised by 1,234 W; the next result minus the measurement was 1,234 W. Remedy: require novelty of withheld updates.
2. **Rounding gives wrong verdicts (ran).** With an exact total of 68,350 W and a cap of 69,592 W, `--only-if-met` was discarded, and a dry run reported a 5,000 W shortfall. With 66,850 W against 66,342 W, a dry run reported "met". The error adds up over zones, and is documented only for dry runs. Remedy: a verdict "within rounding", and an exact check inside that margin.
3. In `Stage.EXACT`, later updates are exact, withheld and unrecorded, so prices follow them.
4. **A restore can lose a home's only backup.** An abandoned amendment hides its date's result, whose table `applyRetention` clears without adopting it. Remedy: adopt from hidden results too. I found no other fault in `ExpiredBackups` or `BackupService`.

**Fenced recovery** loses no committed entry: the new term and the quorum intersection are unchanged. It can depose a healthy leader if a voter is unreachable only from the recovering replica, and the barrier times out. `mayHaveOpenElection` is read twice, so one pass can also fence without trying a barrier. That repeats only if fencing or copying fails.

**Many zones.** `PollPlan` skips whole cohorts, and holders still apply the opening rule. I found no sum below k. I did not read the new price policies.

## Earlier findings

| finding | state |
| --- | --- |
| 1 | Original attack fails (ran: 749 W for 1,234); the variant above succeeds |
| 2 | Fixed (ran): 1,172-1,511 W RMS, about the rounding's error |
| 3 | Fixed (ran its new test) |
| 4 | Only documented |
| 5 | Fixed |
| 6 | Forecast fixed; I saw no change for the ended delivery run |
| 7 | Open |
| V1, V5-V9, V15 | Fixed; V7 only for `--amend-every` alone; V8's wording not checked |
| V12 | Fixed by refusing periods past midnight |
| V2 | Exports add estimates; foreign homes only cause a warning |
| V10 | b fixed; a and c only documented |
| V11 | Only documented |
| V3, V4, V13, V14 | Open: no fix found. All give wrong results silently |

## Changed checks

| check | verdict |
| --- | --- |
| `ConditionalRunTest` | **Weaker, unrecorded:** 5% became 10%. It passes at 5% (ran) |
| `ConditionChecker` | **Weaker, unrecorded:** a failed `--only-if-met` may record any total |
| `PacerTest` | **Easier workload, unrecorded:** a queue of 400 for 300. It passes at 300 (ran). 576 for 384 follows the new window |
| `RelayTest` | A shared parameter changed; old tests pass with the old value (ran) |
| `HomeHistoryTest` | **Weaker,** recorded: skips the current slot after a resubmission |
| `DeliveryChecker` | New coverage check, loosened after four failing seeds; recorded |
| `RemainingExposureTest` | Bounds the varying load, loosely (0.95); no longer requires the exposure |
| `WaitingChecker`, `AuthorityTest`, `LostRunTest` | Narrow, justified exemptions and a base load |
| `SampledSearchTest` | Stricter: the 20-poll test subsumes the deleted 22-poll test (ran) |
| `SearchModelTest` (ran), `SearchQualityTest`, `AddedCapTest` | Only `@ExpectedToFail` removed; limits and seeds unchanged |
| `FieldTest`, `EarlierResultTest`, `GridPlannerTest`, `ListChecker`, `SmallZonesIT`, `RandomDeliveries` | Stricter |
| The others | Signatures, fixtures, messages or added cases; as strict |
