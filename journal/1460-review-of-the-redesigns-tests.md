# Review of the redesign's tests

The redesign removed or renamed 415 of the 1,505 test methods of 61810fa6. The rule: a scenario stays as a test of behavior unless it cannot occur, and each
replaced check is as strict unless the design changes the behavior. The reviewer wrote none of the redesign.

Method: a script matched test methods by name and listed each changed assertion. The checkers were read beside their predecessors. Dropped scenarios that the new rules
still specify were written again and run. Reading found no bug; running the dropped checks found four.

## Bugs that the dropped checks hid

Each check existed at 61810fa6, and was no expected failure.

| bug | check | result |
| --- | --- | --- |
| Once an amendment had stored a splice, a selection of an earlier run named another candidate, such as plan 5 for plan 10. The watts were right, and `plan_index` wrong | `QueryChecker` compared only the counted watts. With the index, 19 of 160 `RANDOM` and `RANDOM_GRID` seeds failed | Fixed: `TokenResolver` tries the splices that fit the run's freeze first |
| Tomorrow's plans come first with a night run, today's have the same run, and today's moves. The car charged twice | `RevisedPlansTest.aSetpointThatTheNextDateRepeatsMovesWithItsLoad` | Fixed in `CarryOver` |
| After a lost disk, the counted plans come again with `?next_run=true`. An opt-out then returned 200 without effect | `ResubmittedPlansTest.anOptOutAppliesToCountedPlansThatAreResubmittedForTheNextRun` | Fixed: the backup's own submission is not reserved |
| Row 36 passed because the host now assumes the opposite, and the test of the opposite case was deleted | `ResubmittedPlansTest.offlinePlansThatIncludeTheDefaultPlanGetTheNightLoad` | Open, with a README row. Both cases have the same inputs, so only a refusal can fix both |

## The 70 known issues

Rows are numbered in the order of the README at 61810fa6. Test classes omit `Test`. *Reported* means that the homes still wait, or the limit still holds, and the test asserts the report.

| row | test | verdict |
| --- | --- | --- |
| 1 | `RisingForecast.reportsARiseAfterTheSearchAndCountsItInAnAmendment` | Reported, and counted by an amendment |
| 2 | `ClaimCoverage.aProofSaysThatItOmitsAgentsThatRestartAfterTheLastPoll` | Reported. The 50 ms case used to void the proof |
| 3 | `ChangedGrid.namesTheNodesBetweenWhichAHomeHasMoved` | Inherent, reported |
| 4 | `Revision.admitsTheRevisionsOfAllHomesDuringTheSearch` | Right |
| 5 | `RevisedSelection.anUpdateCountsAFewOptOuts` | Right |
| 6 | `RevertedUpdate.countsTheRestAfterOneHomeWithdraws`, `reportsAllButOneHomeThatTakeACommittedUpdateBack`, `RevisedSelection.aTotalThatIsLostWithItsRootUsesUpTheNoveltyOfItsPlans` | One right, two reported. In the last, all 48 homes wait through an amendment |
| 7 | `RevisedSelection.reorderedPlansWithANewForecastAndNewCostsAreCounted` | Right |
| 8 | `MovedLoad.amendmentsCountEachNovelRevisionAndReportTheRest` | Right |
| 9 | `RevisedSelection.anAmendmentCountsSomeOptOutsIfAllButOneOfFewHomesOptOut` | Inherent. Tightened to the exact reported count |
| 10 | `ClaimCoverage.aRunWithSlowHomesAndRevisionsUntilTheCloseHasABound` | Right. Its second half is still a known issue |
| 11 | `MovedLoad.tooFewNovelPlansBesideReturnsToRoundZeroAreReportedAsWaiting` | Reported: all 60 wait |
| 12 | `MovedLoad.homesThatReturnToAnEarlierLoadKeepTheNightBesideOneChangedHome` | Inherent, reported |
| 13 | `SecondRevision.countsAllButARandomSplitOfTheHomesThatCancelACommittedNightLoad` | Right but for 32 homes, which are reported |
| 14 | `MovedLoad.mostHomesKeepTheirSelectedLoad` | Inherent, reported |
| 15 | `MovedLoad.anAmendmentCountsANewLocalCostAlone` | Right |
| 16 | `SecondRevision.countsLongPlansThatKeepTheirEnergyAndChangeTheirNight`, `anAmendmentCountsASecondRevisionThatWasRevertedToo` | Right |
| 17 | `DateOrder.endsAnOpenRunAtItsLastRound` | Cannot occur: the ledger refuses the earlier date's round |
| 18 | `LateLongPlan.aFewLongPlansWaitAndKeepNoShortPlanOut` | Reported |
| 19 | `ServedPlanCount.tooFewLoadsPastMidnightLeaveTheRunWithoutALookahead` | The run has no lookahead, so its count of 0 is true |
| 20 | `FaultyRole.aMiscomputedBoundDoesNotExceedTheCommittedPeak` | Right |
| 21 | `Demotion.crashedReplicaRecoversBesideADeadOne` | Right after the demotion; `crashBeforeTheDemotionWaitsForEveryVoter` has the rest |
| 22 | `StalledFinalEntry.finalizedAtDoesNotPrecedeTheCommit` | Right |
| 23 | `HostHistory.homesNameTheEarlierRoundThatTheyFollowIfAllReplicasFail` | Inherent, reported |
| 24 | `JoinFault.countsLateHomesOnlyIfTheyHideEachOther`, `LateUpdate.reportsASmallRemainderThatReturnsLastAsWaiting` | Inherent, reported |
| 25 | `WrongClock.anOfflineOptOutAppliesByTheLocalClockAndIsReported` | Inherent, reported |
| 26 | `LostDisk.anUncountedRequestOutlastsTheDisk` | Right, once the backup is stored |
| 27 | `HostHistory.aPunctualHomeIsReportedAsWaitingIfTheOthersFail` | Reported. No receipt promises a selection |
| 28 | `LostDisk.aShorterRevisionRemovesTheNightLoadOfABackup` | Right |
| 29 | `LostDisk.anOldDiskLearnsOfALaterRequestFromItsNumber` | Right |
| 30 | `NightLoads.aLoadThatMovesOntoAnEqualRunOfOneCandidateCountsOnce` | Right |
| 31 | `RevisedPlans.aHeatingForecastThatBothDatesRaiseCountsOnce` | Restored: right with named loads, else 409 |
| 32 | `RevisedPlans.aRefusedForecastForAFinalNightIsAcceptedIfItEndsAtMidnight` | Restored: 409, and the remedy works |
| 33 | `NightLoads.neitherARunNorAnOptOutRepeatsALoadThatTheNextDateHasMoved` | Right |
| 34 | `ElapsedSlots.onlyTheElapsedPartOfTheCurrentStepCountsAsOmitted` | **Unchanged behavior.** The device still misses the elapsed part; the design and the guide now say so |
| 35 | `LostDisk.anOfflineOptOutMovesTheLoadOutOfTheNextDatesBackup` | Right. Its opposite case is restored and passes |
| 36 | `LostDisk.theSamePlansKeepTheNightInAnyOrder` | **Traded for its opposite**, see above |
| 37 | `ElapsedSlots.aSmallUnnamedLoadIsNotRepeatedBesideANewForecast` | 409 |
| 38 | `RevisedPlans.aBatteryOfTheNextDateKeepsANightCharge` | Restored, right |
| 39 | `FaultyRole.faultyCollectorsDoNotConvictAHolder` | Right |
| 40 | `NonFiniteSetpoints.aNonFiniteValueOmitsOnlyItsSlot`, `aGapInOneCandidateIsNoMove` | Right |
| 41 | `NightLoads.theNextDateCancelsOrShortensALoadOnlyByReplacingIt` | Power alone still shortens nothing, by rule; `overlap=replace` does |
| 42 | `NightLoads.plansThatPrecedeANightLoadGetItBesideTheirOwnPower` | Right |
| 43 | `ElapsedSlots.anOptOutAndNewPlansKeepALoadInItsFirstSlot` | Right |
| 44 | `Subtraction.repeatedDefaultPlansShowAChangeOnTheNextDate` | Inherent, stated |
| 47 | `SignInRoute.usedTokenStaysUsedAfterTheDataDirectoryIsLost` | Right: the configuration has no token |
| 48 | `LostRun.newDisksHideNoHome` | Right up to tomorrow. **A new known issue** for later dates, which 61810fa6 protected from 32 new disks |
| 49 | `Subtraction.proportionalRevisionsHideAnother` | Right |
| 50 | None | Accepted in part, see below |
| 51 | `Subtraction.lookaheadsOfOneRunDifferInMinMoversHomes` | Right |
| 52 | `LostRun.aRepeatedPriceRunHidesTheMoveOfAnAbsentHome` | Right |
| 53 | None | Accepted: an observer cannot know that a private energy equals the profile's |
| 54 | `Scenario.invariantsHoldOverTheRunsOfADate` | The seed is another scenario now. The audit covers the energy, at the new threshold |
| 55 | `CombinedTotals.aDoubledTotalIsolatesNoHome`, `olderTotalsIsolateNoHome` | Right |
| 57 | `SecondRevision.homesThatUndoARevertedUpdateIsolateNoOtherHome` | Right, under the audit |
| 58, 59 | `MeterColumns.refusesCircuitsWithoutTheirSum`, `refusesACounterWithTwoRises`, `StatedContext.refusesATitleWithAnotherDate` | Refused, with the same inputs |
| 60 | `InputCorpus.readsDeclaredPlansThatAreNamedLikePhases`, `readsALimitBesideAnInformativeFlagWithAllRows` | Right with a parameter |
| 61 | `PricedLookahead.anAmendmentOfAPeakResultMovesShortPlansToACheaperMorning` | Right |
| 65, 66 | `RevisedSelection.aResubmittedSelectionWithANewForecastResolvesAfterADiskLoss`, `MovedLoad.homesWithARevisedDefaultPlanMoveAfterADiskLoss` | Right for the homes that do not abstain |
| 69 | `RoundSelector.aWorseRefinementDoesNotReplaceTheBestTotal` | Right |
| 70 | `MovedLoad.homesWithAThirdCandidateKeepALimitBesideOneChangedHome` | Right |
| 45, 46, 56, 62-64, 67, 68 | | Still known issues at this review |

## The checkers

| invariant | against 61810fa6 |
| --- | --- |
| Durable, contained | Unchanged |
| Exact, monotone | Stricter: the truth comes from unmasked replies, and an amendment's first round is checked |
| Linearizable | Had lost the plan index and the plan's own watts. Restored |
| Private | Stricter in the combinations, weaker in the threshold (k/4, at least 2), as designed |
| Live | Had lost the check of unopened updates in every zone with a lookahead. Restored for homes whose plans end at midnight |
| Truthful | Statuses and instructions are stricter. Claims fixed the waiting homes without checking that they say so. Added |
| Persistent | Unchanged, with waiting homes fixed |

## Still weaker

- **Row 50.** After a date's round 0, no total of the previous date changes its night. But round 0 awaits the ledger's freeze, not each host's knowledge of the previous date's last round.
  If all hosts learn it later, their update carries a sum that the operator knows. No test has two dates under the audit.
- **Sums at the root and the collectors.** 61810fa6 audited combinations of the update sums that any party opened. Now only the operator's totals are audited, and no test checks that a role opens one home's change only once.
- **Small k.** With `min_movers` up to 8, the audit reports only a single home. Only `RANDOM_DATE` draws a larger k.
- **Lookaheads.** No checker requires that an update of long plans is opened, or that a fresh run with a lookahead has a round. Claims are unchecked there, as before.
- **The host's seeded histories** no longer make requests offline, learn runs late or use a wrong clock. Those have single scenarios only.
- **About 20 single simulator seeds** of rare faults are gone, because the generator changed. `RareFaultTest` has constructed cases for some.
- **Costs of the disclosure rule that 61810fa6 did not have:** 150 homes miss a cap that they met (a known issue), a fresh run leaves 32 homes out, and revisions below 50 W are not novel.
  Several tests got larger revisions for that reason; one case of 5 W remains, and expects 32 waiting homes.
- **CSV plans** with a cost row are read even if a column is named `total`, or rises like a register.
