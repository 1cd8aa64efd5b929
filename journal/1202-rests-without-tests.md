# 1202: Rests that had neither a test nor a known issue

**Found by** a model reviewer of the journals. Each was checked again, in process or in the simulator. No fix was attempted, except that of entry 1200.

## Open, each with an expected failure

| rest | how it shows | test |
| --- | --- | --- |
| B5, 0509 | A load of 1 kW on a base of 1.5 kW has run at 03:00. A revision moves it to 18:00 and adds 10 W elsewhere. It is accepted, and the load runs twice. Without the 10 W it does not | `UnnamedPowerTest` |
| B6, 0703 | A battery without `P_batt` supplies 3.2 kW of a night charge of 4 kW, and the car's setpoint is 0. With `P_batt` it stays | `UnnamedPowerTest` |
| 0735 | A lost run has moved a load from 07:00 past midnight. The repeat counts 0 W of 72 kW there, and lists no home as `waiting`, although 0735 says so | `ServedPlanCountTest` |
| A19, 0620 | An amendment counts 55 of 60 late homes. The five with long plans are `waiting`, also for their delivery day, which round 0 would count | `LateLongPlanTest` |
| D16, 0797 | Three totals minus twice a fourth give an offline home's shift. So does the case of 0797 with eight other totals in between | `CombinedTotalsTest` |
| 0980 | A total plus the stored sum of a subtracted batch gives one home's revision, if the batch's other 59 homes undo their offsets in two moves. See below | `SubtractedBatchTest` |
| 0607 | Two faulty collectors in turn get a healthy holder excluded. One flipped bit at the root commits a bound of 16.9 MW beside a peak of 146 kW | `FaultyRoleTest` |
| A8, 0572 | `finalized_at` precedes the commit by a stall of the majority's disks | `StalledFinalEntryTest` |
| C12, 0767 | None of 65 homes returns to an earlier result beside an offline one. Of 100 and of 400 homes, 51 stay behind | `EarlierResultTest` |
| 0824 | The same cause as C12. See below | `EarlierResultTest` |
| C14, 0768 | A cap at noon raises the peak of an amendment more than that of a first run. See below | `AddedCapTest` |
| 0963 | When the reserve ends, a total of 630 W is committed after one of 600 W. This is a unit test of `RoundSelector`; no simulated run was sought | `DeferredRoundTest` |

**0980.** A home makes no move that only undoes its uncounted offset, but two moves do. The root's guard withholds that total while the remaining home is offline, unless the root is new.
Without any fault it is published too. The likely cause is that a root which reloads its baseline creates a new `RoundSelector`, which lacks the batch; that was not traced.

**0824.** With 40 cars among 150 homes and alternating free hours, 19 to 21 cars miss them from the third price run on, in three of three seeds. With the guard disabled, none does, and the third result differs from the first
in 11 to 13 homes. So the guard withholds it rightly, but 55 or 56 homes stay behind where 32 would do, and the later amendments move nobody. The likely reason for that difference is that a home keeps its plan in a tie.

**C14.** The pilot's own case has no script. With generated homes, an amendment capped two hours around noon at 80% of their highest load. Its peak against that of a first run with the same cap, in seeds 1-5:

| homes | difference |
| --- | --- |
| 70 | +9.3%, +6.8%, +5.7%, -1.8%, +8.1% |
| 150 | +6.5%, +4.2%, +1.3%, +8.2%, +6.8% |

All ten amendments meet the cap and stop as `stalled`. The cause was not traced.

## Stated limits

| rest | why it is no bug |
| --- | --- |
| E3, 0545: the baseline with plans of mixed lengths | `docs/operator.md` calls that figure an estimate. A loss of long plans and a repeated morning of short ones give the same totals, and nothing else is opened |
| 0743: a host that learns an amendment after the next day's round 0 | It cannot send a carry-over that it does not know. That is then a revision after round 0, which `docs/lookahead.md` and `docs/guarantees.md` describe. The open bugs of revisions apply, and have their own tests |
| A17, 0732: a clock that is wrong for 72 hours | See entry 1200 |

## A missing test of a fix

`ServedPlanCountTest.anAmendmentCountsAMissedLoadWithoutNewPlans` covers the coordinator's half of 0658. If the coordinator does not set the flag, the total has 0 W of 72 kW.

Entries 1210-1214 have the later fixes and attempts for 0735, 0980, 0607, A8 and A19.
