# 2082: The regression cases that do not hold

The 194 cases ran on four shared cores, so they did not all run on one commit, and none ran on the final one. Of 157 on 4ddef5f7, 145 held.
A3, B2, B4, B8, C7, C12, C13, D15, E9 and most `ok` cases ran on d1a85489. C3 and `live_random_days` were not completed again; their rows are from the logs of an earlier commit.

## Cases that report a bug

| Case | Commit | Cause | Port |
| --- | --- | --- | --- |
| C6, D9 | 4ddef5f7 | Inherent | |
| A3 `--opt-out` | d1a85489 | 70 homes return to plans of an earlier total, so the disclosure rule leaves 32 random ones waiting. The run reports them, and the script expects none | `anAmendmentCountsReturnsToTheDefaultPlanButForARandomGroup` |
| C13 `k7_peak_run_without_bound` | d1a85489 | With a cutoff of 30 s and a fifth of the homes slow, one run had no bound at its deadline. After 8812450c it held on fbef3291, in one run | `ClaimCoverageTest` |
| D15 `ledger/erasure_of_removed_homes` | d1a85489 | It moves a single replica's clock by weeks, which suspends the retention for 72 hours | `RunHistoryTest.erasesARemovedHomeOnceItsNewInvitationHasExpired`, `EnrollmentRoutesTest.erasesAHomeThatWasReplacedRemovedAndInvitedAgain` |
| E9 `moved_replica_disables_gateways` | d1a85489 | It omits the edit of `gateway.json`, which the manual of 61810fa6 requires. With that step, its `control` holds on fbef3291 | `MembershipTest` |
| `live_random_days` | earlier | Its four 409s are for different runs of one device in a shared night, without `overlap` | `HomeHistoryTest` |

Both B13 scripts hold now, because `GET plans` lists one plan during an opt-out again ([2081](2081-energy-once-per-session.md)). C10 held on 4ddef5f7, in one run.

## Cases that stop in their set-up

| Case | Commit | Cause | Port |
| --- | --- | --- | --- |
| A5 `fresh_run_counts_other_values` | 4ddef5f7 | A fresh run that would change elapsed slots gets 409 | `FreshRunTest` |
| B2 | d1a85489 | It requires `previous_values` after a revision, which the page no longer has | `RatisLogTest` |
| B4, both `next_run` cases; B8 | d1a85489 | Plans that change elapsed slots get 409. In B8 the amendment does not move the homes that it needs | `ReservedPlansTest` |
| B4 `restore_rewrites_elapsed_slots first-run` | d1a85489 | It requires unchanged instructions after a restore, but those of a lost run return to the default plan | `ElapsedSlotsTest.aLostRunGovernsOnlyItsElapsedSlots` |
| B6, two cases; B7 `longer_revision` | 4ddef5f7 | Ambiguous nights get 409 | `NightLoadsTest` |
| B11 | fbef3291 | It waits for round 3, and runs have fewer. Its limit is inherent | `homesThatAreCutOffAfterAPollFollowACommittedRound` |
| C3 | earlier | Twelve attempts exceed the timeout; the last had a gap of 0.00% | `ClaimCoverageTest.aFewSlowHomesWithLargeLoadsReachThePeakOfPromptOnes` |
| C7 `k2`; `return_after_leader_change`; `plans_during_outage` | d1a85489 | They wait for the search to stop at a time before the default gate closure | `LateUpdateTest`, `UpdateOrderTest`; new: `ReturningHomesTest` |
| C12 | d1a85489 | Its control returns homes to earlier plans, and reached 85% of the saving in an earlier log instead of 99% | `RevisedSelectionTest`, `EarlierResultTest` |
| D12 `restore_reveals_lookahead` | 4ddef5f7 | The repeated round 0 counts no home's plans, so it divides by zero | New: `RepeatedFirstRunTest` |
| D13 `fresh` | 4ddef5f7 | The fresh run never becomes final. It inherits `min_movers` of 6, so presumably all 12 homes wait and it is abandoned | New: `RepeatedFirstRunTest` |
| E12 `earlier` | 4ddef5f7 | It takes round 0 for no round, and waits for one before the gate | `DailyScheduleTest.appliesAScheduleWhoseCutoffHasPassedToTheOpenRun` |

C15 `late` and D3 `carry_over_batch` stopped in their set-up on overloaded cores, and held on fbef3291. The causes in this table come from the scripts and their logs.
