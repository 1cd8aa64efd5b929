# 0430: Independent review of the tests changed since 0a661ae

**Problem.** Anchors, batches and the single search loop changed many tests. A replacement must be as strict as the check that it replaces.

| test | is the old check wrong now? | verdict |
| --- | --- | --- |
| `FieldTest` | Yes: fewer than `min_movers` offsets stay estimates, and seed 3 now revises until the cutoff | **Looser.** Seed 4 meets the old 2% under the default settings (1.1%), but no test requires that. Seed 3 ends at 2.5% with `min_movers` 6 and 3.2% with 32, so its 5% stays a weaker limit |
| `JoinFaultTest`, 25 late homes | Partly: they cannot be opened, but should shift | **Hid a fault.** At 3a6b92e all 25 end at their standard profiles. |
| `LateAdmissionTest`, after a rejected batch | Partly: one home cannot be opened alone, but 40 can | **Hid a fault.** At 3a6b92e, 150 costly homes keep out 40 without load |
| `LateAdmissionTest`, others | Yes | As strict |
| `LivenessChecker`, `OffsetChecker` | Yes | Stricter: homes with offsets need a turn, and converged runs without faults are checked. A turn is still no committed selection. Plans of the last 20 s and amendments that meet their limits are exempt |
| `RollingUpgradeIT` | Yes: a run has too few batches for a revision per stage | Same assertions, but only exposed sites are opened during an upgrade |
| `TotalPair` | It is new | Counts shifts over whole plans, as within one run. It says nothing about a subset of slots, which docs/privacy.md states |
| `InstructionTest` | Yes: a home that is cut off cannot know later rounds | Accepted. The test with all replicas down bounds each home's round from below |
| `RootTest`, `RelayTest`, `HolderTest`, `MemberTest`, `OpeningPolicyTest` | Yes: cover is gone | As strict |
| Plan store budget | Yes: C8 forbids the refusal | As strict |
| Search unit tests | Yes: `Controller` is gone | `GridSearchTest` has its tolerance back. **Not replaced:** a bound's coverage does not decay in small steps; an undercut bound is discarded; the poll limit on the small roster |
| Late plans with a lookahead; lone latecomers beside stand-ins; a rejected join before the next | Yes, but they were deleted without replacement | The first are written anew in `LookaheadPrivacyTest`. The other two are not in the suite |
| `PublicationGuardTest`, `MutationTest`, `PlanMatcher` | Yes | As strict or stricter |
| `AmendmentTest`, a late long plan | Only if a lone latecomer needs no selection | Accepted for its lookahead check. It needs its new cap for the same reason as the 25 homes above, I assume |

The two assertions that expose the faults are not in the suite, because they fail: `standardProfileCount` is zero in `JoinFaultTest`, and
`isEqualTo` for `startsWith` in `LateAdmissionTest`.
