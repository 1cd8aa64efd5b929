# 1702: Review of changed checks and of the privacy changes

A model reviewer read the changes from 5a654a34 to 92d41f07. Nothing was run: each history is traced by hand, with k = 32. In the first, moves keep their energy.

## Privacy

**1. 8962adec breaks I5.** A split now draws only among homes that are not novel in its part, but still counts toward the other parts, where it is no longer random.

| total | update |
| --- | --- |
| T1 | 33 homes B raise their forecasts |
| T2 | 31 homes A and home H raise theirs |
| T3 | A return to their earlier energy in new shapes; B revert exactly |

The load has 31 novel homes, so 32 of B are left out. The energy has none, but `drawSplit` counts those 32 and draws no more. T3 always has all of A and one of B.
The energy of T3 - T1 is that of two named homes; eight are promised. The audit should detect this, but the new test has only one part. Repair: revert the commit.

**2. The reserve exposes punctual homes across dates.** Take 120 homes with constant defaults, of which one never submits. Round 0 used to be the same sum every day.
Now it omits 40 random, named homes, so about 119 dates determine every default plan. I5 covers one date, but privacy.md singles out latecomers. State this limit.

**3. Deputies read a total before it is recorded.** The leader dies between verification and record, H goes offline, and round 0 is opened again with all plans still novel.
A deputy's copy minus the published total is H's plan. The old root could already compute that; now three more homes can. The limits omit deputies, and the audit ignores `SealedRound`.
Repair: state it, and audit the recipients of copies.

**4. Seeds and remainders** disclose nothing new, but the audit only requires that a remainder differs from its masks. With a constant seed, the operator opens every pool and the audit passes.
Repair: require distinct seeds, with a mutation test.

**5. The opt-out exemption loosens both promise and audit.** If 100 homes opt out and only H's candidates differ in energy, an update with H shows that difference; H used to wait.
The reason holds, since the move shows the same, and the audit requires both plans in one submission. I5 still exempts only moves.

**6. No leak found** in forwarding trees, pools opened by the root, or sampled polls. Small lists keep their pad at every level, and the checkpoint adds only a phase and a temperature.
But no test asserts that an audited run anneals, and privacy.md does not say that the exposure of its smaller pools is unmeasured.

## Checks

| weaker without a sufficient reason | smallest repair |
| --- | --- |
| `SimulatedField` (unlisted): its crash of the root's child awaits a `Collect` task. With at most 12 pools there normally is none, so runs of 120 and 3,000 homes lose that fault, unlike the 61810fa6 runs beside them | Trigger on `ReleaseMasks` and crash a holder; assert the fault; qualify the tables |
| `SampledSearchTest`: 20 polls became 25, after a result of 21.2 | Limit 22, and the target of 20 as `@ExpectedToFail` |
| `UpdateOrderTest` (unlisted): a 120 s run became 200 s in fafc453b, a documentation commit | Restore it or record why |

| weaker with a reason that holds | note |
| --- | --- |
| `HouseholdWordingIT`, 5d0154dc | The coin is real, but the test branches on the product's answer, and passes if no opt-out is ever counted. Amend until one is |
| `GridRunTest`: 40 iterations, not 3 | The author reports a proof of infeasibility; not reproduced |
| `SearchModelTest`: gap 0.15% | The specified stop |
| `LedgerChecker` | Record and commit are both fenced |
| `CheckedCluster.openRun` | A date has one open run |
| `Knowledge`, `CountedPlan`, `ReplyDecoder`; `RunTranscript` | See 5; 4 |
| `ResubmittedPlansTest`, `LostDiskTest`, `HostApiTest`, `StoredDeployment`, `RootTest` | Changed behavior, asserted exactly |
| `RecordingClient`, `RevisedSelectionTest` | Proportional to the agents listed or crashed |

**As strict or stricter:** `MembershipIT` (identical to 67716a72); `DepositTest` for `JoinFaultTest`; `PilotWalkthroughIT` for `HouseholdGuideIT`; `WaitingChecker`, `RoundChecker`, `NamedScenarios`, the device faults,
`ScenarioTest`, `LostRunTest`, `RevisionTest`, `RareFaultTest`, `EarlierResultTest`, `PrivacyMutationTest`, `SmallSumTest`, `CollectorTest`, `HomeHistoryTest`, `GridRoutesTest`, `ReplicaSelectorTest`, `LeaderFaultTest`, `FleetIT`, `FleetMachinesIT` and `MqttIT`.
24d384fe adds the failing seed 3033 of `HomeHistoryTest` as `@ExpectedToFail`: no check is weaker, but a wrong answer is unfixed.
The other edits that were read add cases or follow signatures. `FieldConditions` now prints `last_arrival_s` without the gate (unlisted); scoring still includes it.

## Not read

The annealer's arithmetic, the relays' handling of held updates, ab5b05fe, 92d41f07's gate, the cryptographic primitives, testkit's benchmark, fleet and fault packages, most added tests, and journal entries 1520-1582 except 1541.
Whether the once-failing seeds still reach their faults is unknown, since the random draws have shifted.

## What followed

| finding | result |
| --- | --- |
| 1 | Reverted. The case that it had fixed is a known issue of `LatePlanTest` |
| 2 | The reserve is now the same on every date (1602). That change is unreviewed |
| 3, 6 | Stated in docs/privacy.md. The audit still ignores deputies |
| 4; the field's missing fault; `HouseholdWordingIT` | Open. docs/performance.md qualifies the figures |
| `SampledSearchTest` | As proposed |
| `UpdateOrderTest` | Fails at 120 s, where a gate at 60 s does not leave the search its minute; the cause was not traced further |

After the review, `EmptyFirstRunTest` was changed to expect a split of 8 homes in a fresh run, as the stricter rule for energy requires. It still checks round 0 to the watt.
