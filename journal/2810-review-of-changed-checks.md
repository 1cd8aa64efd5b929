# 2810: Review of the checks that changed since 84def96d

By a model reviewer who wrote none of them, up to de58a526. **Ran** marks an experiment; the rest was only read. Added tests were read in part.

## Changes since 84def96d

| Check | Verdict |
| --- | --- |
| `RemainingExposureTest` | **Not accepted as evidence.** It failed with 5 of 4, and seeds were added until the rate held. On seeds 1000-1127, which nobody had chosen, d1a85489 gives 25 of 64,000 homes and 731fa017 gives 36, in 21 and 24 seeds (ran). The difference, 11 ± 9, shows no regression. But the limit is the mean: of four blocks of 32 seeds, the old code fails one and the new code two. One seed gives 0.8%, where privacy.md states up to 0.4% |
| `WaitingChecker`, status | Stricter, but its new exemption also covered candidates that differ only in elapsed slots, or that all deviate. **Narrowed here** to a subset of the old one (ran) |
| `WaitingChecker`, liveness | Stricter for homes with many new plans. **Weaker** where [2500](2500-budget-per-slot.md) requires it: only the largest of three groups counts, and a home whose candidates are in two groups is in none |
| `ChargerHistoryTest` | Its tolerance is unchanged. But each of its six seeds got a meter or another fault, and a meter helps the host. **The old six are back** (ran) |
| `RepeatedTotalsTest` | Stricter, on a changed workload; the old file still passes (ran). Its seeded dates audit no single slot with outages, which [2505](2505-audited-dates-and-cost.md) records |
| `MovedLoadTest` | Accepted: 33 waiting homes for 32 is rule 5 of 2500, and is exact. But the changed home now always waits, so `assertHidden(0)` no longer tests a total that counts it |
| `InheritedPlanTest` | Accepted: three seeds demand more than one, and keep an open bug visible |
| `ReserveTest` | Accepted: the same case now passes, and a new expected failure has the rest |
| `RollingAmendmentTest` | Both deleted cases are in `EarlierCapTest`, with the same figures |
| `EventRulesTest`, `ChargerEventsTest` | Accepted: the changed rows had expected the loss of [2611](2611-statement-after-an-errand.md) |
| `DisclosureAudit`, `Knowledge` | Stricter: single slots, and the raw night. The exempt night equals the morning, which is audited |
| `CheckedCluster` | Accepted: it waives turns and the cutoff only for a run whose ledger a new fault keeps down until about that cutoff. Such a run must still end within 700 s. But `LaterRuns` adds that fault to existing seeds, so pinned ones of `RANDOM_DATE` may no longer reach their bugs |
| Retention | No check was changed or removed. `LedgerYearTest` is new |
| `FleetField` | Narrower: a home that restarts gets no device fault. Its figures are not comparable with earlier ones |
| The others | The next table, signatures, added cases, or expected failures that now pass |

## The twelve of [2170](2170-review-of-changed-checks.md)

| Check | Restored? |
| --- | --- |
| `StoredDeployment` | Yes, except that a moved home's later dispatches are compared only by energy |
| `WaitingChecker` | Mostly; see above |
| `PrivacyAudit` | Yes, and nonces are compared across runs |
| `InstructionTest` | Yes. With 4 hosts, a test of the stopped search replaces the 20 iterations |
| `SeenHistoryTest`, `DeliveryRoutesTest`, `RestoreTest`, `ChargerEventsTest` | Yes |
| `ConditionChecker` | Yes: each token must resolve to a plan without an update |
| `RunHistoryTest` | Yes. The devices stay for good, and the date's backup until its expiry |
| `DemotionTest` | Yes, by a fix of the product; the proxies are unchanged |
| `DevicesTest` | Only with a charger. Without one it still expects the repeated hour |

## Between d1a85489 and 84def96d

| Check | Verdict |
| --- | --- |
| `AmendmentRoutesTest` | As strict: the case without a committed round has its own passing test |
| `MissedRunsTest` | As strict: the gap needs no signal, and `MqttStallTest` kills a real broker |
| `BackupTableTest` | Stricter on snapshots. Inheritance is gone; `BackupCatalogTest` has its purpose |
| `WaitingMembersTest`, `CountedPlanTest` | Stricter: three values for two |
| `RoundedUpdateTest` | Two expected failures, deleted with rounded updates. Accepted |
| `LookaheadUpdateTest` | Stricter: the old rows remain, and waiting counts are exact |
| `RoundSynchronizerTest` | As strict; one more query is expected by type |
| `SampledSearchTest` | **Weaker:** the original case may take 40 iterations instead of 19. A trade-off ([2141](2141-second-review-of-changed-checks.md)) |
| `LookaheadTest` | **Weaker:** 240,000 W in twelve seeds for 275,000 W in one. The old mean is an expected failure |
| `SearchQualityTest` | **Weaker:** six seeds for 100, which were an expected failure. [2140](2140-review-of-exact-verdicts.md) ran all; the search has changed since |
| `RemainingExposureTest` | Zero in one seed became 4 in 16. That was the old code's count, but see above |

## Known issues of the tests

| Row | Restored? |
| --- | --- |
| K65 | Mostly: K48 did not recur in 92 restarts, `ClusterCommandIT` retries only on a taken port, and a stalled promotion has a test. The 12 failures under load were not repeated |
| K66 | No: the width of 0.5, `AddedCapTest` and the bound of 0.95 on one seed are unchanged |
| K67 | Explained (ran). At 120 s, `RunSpec.getGateClosureMillis` closes the gate before the test's 60 s, so the old set-up was wrong. 3 kWh are delivered before the repetition an hour later; **a test of 3 kWh is back**, with both outcomes. `ConditionalRunTest` had its 5% again, and lost that case with conditional first runs |
| K68 | Yes for `ConditionChecker` and `LookaheadUpdateTest`. `DeliveryChecker` now covers every kind of difference, though per kind |
| K69 | In part: the current slot and seed 3033 are back. Offline requests, late runs, wrong clocks and the rare seeds are not |
| K70 | In part: lookaheads have a check of liveness, and prices `PriceExposureTest`. The audit still combines no roles' sums, and finds only single homes up to k = 8 |
| K71 | In part: ledger 7 and plan store 6 have fixtures, and `UpgradedInstructionTest` keeps a revised home's schedule. `UpgradeIT` still exempts enrolled homes, and I found no all-zero day |
| K72 | In CI, yes: `.ci/run` installs the programs, and passes the schema if it exists. A skipped test still fails nothing |

## Bugs that stay open

| Argument | Verdict |
| --- | --- |
| A former sole replica ([2654](2654-sole-voter-copy.md)) | **Agree:** the two executions cannot be told apart. The window can be shortened: homes and gateways learn the replicas, so the first that connects could end it, as a replica's call does |
| Adjacent dates ([2508](2508-attempts-at-open-limits.md)) | **Agree that a real attempt has failed, not that no fix exists.** "An offline home must be counted at its profile" is a choice. The second date could start its morning from the first date's lookahead, and take each home's difference as an update. An offline home then stays at its night, and the dates differ by k changes or none. That changes round 0 and needs a rule for removed homes; I did not build it |
| Bisecting a cap (2508) | **Agree:** true verdicts are the leak. Public rounding is weaker than 2508 says, since an operator with one home can shift the threshold ([1943](1943-second-review.md), finding 1) |
| Prices (2508) | **Agree that a real attempt has failed;** one threshold was varied, on one workload. Untried: price a small zone only from recorded totals, which obey the rule, or count differing homes exactly ([2000](2000-priced-totals.md)) |
