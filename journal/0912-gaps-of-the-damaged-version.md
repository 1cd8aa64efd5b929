# 0912: Four finds in the fix for damaged plans

**Found.** A model tester of [0902](0902-damaged-latest-version.md).

| how it showed | cause | fix |
| --- | --- | --- |
| A damaged opt-out hung the instruction after 24 amendments, a regression. So did reserved plans without a record | Each round derived its predecessor's instruction twice | One read derives each once |
| Counted plans that were resubmitted with `?next_run=true` after a lost disk ignored an opt-out | Their record looked like that of a damaged version | Only a real version marks the record |
| A damaged only file gave 404 beside an intact record | The record was used only with a committed plan | It is the last resort on every path |

**Cost.** Without the counted plans, an offline host cannot confirm that the record is the selection, so its `source` is `nearest`.

**Test.** `DiskErrorTest.aDamagedOptOutIsServedAfterManyAmendments` and `theRecordOutlastsTheOnlyPlanFile`; `LostDiskTest.anOptOutAppliesToCountedPlansThatAreResubmittedForTheNextRun`.
