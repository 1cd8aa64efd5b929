# Journal

Each entry has a problem, the options with their numbers, and what failed. Entries describe the code of their time; the [manual](../README.md#documentation) describes today's.
This index has the key decisions. Most other entries record single fixes.

## Search

| Decision | Entries |
| --- | --- |
| A price signal over a tree of cohorts, with approval at the root | [0001](0001-plan-selection.md), [0010](0010-price-controller.md), [0013](0013-startup-schedule.md) |
| One loop for every cost and limit, with a Newton step on the prices | [0320](0320-one-search-loop.md), [0321](0321-fitted-gains.md), [0300](0300-second-derivatives.md) |
| Annealing on sampled cohorts | [1500](1500-sampled-annealing.md), [1501](1501-annealing-under-limits.md), [1502](1502-slow-homes-answer-once.md), [2002](2002-missing-cohorts.md) |
| Slow homes, and the waits under field conditions | [2020](2020-field-sweep.md), [2021](2021-slow-homes-are-not-awaited.md) |
| **Homes price their own move against the steepest limit** | [1800](1800-curved-prices.md), [2000](2000-priced-totals.md), [2001](2001-persistent-limits.md) |
| Stop on a proof; the price of comfort | [0011](0011-certificate-and-comfort.md), [0102](0102-comfort-and-grid-limits.md) |
| Classic I-EPOS on the same engine | [0060](0060-classic-mode.md) |
| Prices per grid node, zones, and which nodes are enforced | [0220](0220-node-prices.md), [0221](0221-zones-in-the-tree.md), [0225](0225-enforced-nodes.md) |
| An amendment moves few homes | [0205](0205-inherited-results.md), [0206](0206-few-moves.md) |
| Rest days | [0235](0235-rest-days.md), [0265](0265-price-of-rest-days.md) |
| An infeasible limit is conceded; caps are records | [2295](2295-conceded-limits.md), [2290](2290-caps-are-records.md) |
| Updates under repeated failures | [2320](2320-updates-starve-the-search.md) |
| **Updates overlap the search**; a sweep retries only its missed cohorts | [2900](2900-updates-overlap-the-search.md), [2940](2940-missed-cohorts.md), [2942](2942-update-before-the-sweep.md) |

## Protocol and privacy

| Decision | Entries |
| --- | --- |
| **One counted plan per home, under one disclosure rule** | [1280](1280-one-counted-plan.md), [1360](1360-splices.md), [1400](1400-updates.md), [1420](1420-ledger-without-anchors.md), [2060](2060-reveal-checksums.md), [2063](2063-sixteen-coins.md) |
| A slot's budget of changes | [3081](3081-slot-budget-by-sum-size.md), [3160](3160-repeaters-of-other-slots.md) |
| Deposits of a recorded round; the reserve at the gate | [1600](1600-deposits.md), [1602](1602-reserve.md) |
| **Small zones,** floors per home, and thousands of zones | [1820](1820-small-zones.md), [1821](1821-thousands-of-zones.md), [2061](2061-a-small-zone-in-the-total.md) |
| **Dry runs withhold their rounds**; rolling amendments | [1840](1840-withheld-rounds.md), [1841](1841-rolling-amendments.md), [2040](2040-withheld-updates-are-seen.md), [2041](2041-evening-and-whole-day.md) |
| What a waiting home follows | [1361](1361-following-while-waiting.md) |
| Random splits, masked deposits, and which cases are limits | [1900](1900-splits-and-opt-outs.md), [1901](1901-masked-deposits.md), [1902](1902-movers-of-the-day.md), [1903](1903-inherent-limits.md) |
| Open only sums of 32 changes; who holds the masks | [0002](0002-privacy.md), [0100](0100-who-holds-the-masks.md) |
| The leader coordinates, and homes only answer | [0150](0150-coordinator-and-roles.md), [0171](0171-messages-without-authority.md) |
| Late replies count, and one rule for all waits | [0101](0101-late-replies.md), [0391](0391-one-wait-rule.md) |
| Naming a faulty device | [0172](0172-naming-the-right-device.md), [1402](1402-accusations.md) |
| Masks from fixed-key AES | [0241](0241-fixed-key-masks.md), [0360](0360-fixed-key-masks-reviewed.md) |
| When a run's horizon is fixed | [0200](0200-lookahead-horizon.md), [0201](0201-lookahead-peak.md) |
| **A budget of repeated changes;** the night; bounds and proofs | [2321](2321-change-budget.md), [2325](2325-the-night.md), [2326](2326-bounds-and-proofs.md) |
| The budget per slot; leaks that stay open | [2500](2500-budget-per-slot.md), [2508](2508-attempts-at-open-limits.md) |
| Withheld runs open no update | [2297](2297-withheld-runs-open-no-update.md) |
| One definition of waiting | [2350](2350-waiting-table.md) |

## Ledger

| Decision | Entries |
| --- | --- |
| Durable Ratis, and recovery before Raft starts | [0020](0020-replica-recovery.md), [0021](0021-ratis-log.md), [0110](0110-synced-index.md), [1300](1300-append-after-a-vote.md) |
| Membership changes, demotion and a slow leader | [1301](1301-slow-leader.md), [1302](1302-membership.md), [1303](1303-demotion.md), [1322](1322-learning-the-replicas.md) |
| Reads without a write | [1304](1304-reads-without-a-write.md) |
| Restores | [0075](0075-restore.md), [0570](0570-restore-identity.md) |
| Two stalls in Ratis; a home's newest backup | [1940](1940-two-stalls-in-ratis.md), [1941](1941-the-newest-backup-stays.md) |
| Protocol Buffers, and conversion of earlier formats | [0130](0130-protocol-buffers.md), [1340](1340-conversion-in-the-log.md), [1341](1341-conversion-of-a-host.md) |
| **A ledger has an identity** | [2200](2200-ledger-identity.md) |
| **Finished runs go to disk;** a run awaits its deposit | [2700](2700-paged-runs.md), [2770](2770-pending-deposits.md) |
| Format 7 is frozen; queries share the lock | [2150](2150-ledger-format-8.md), [2152](2152-queries-starved-the-coordinator.md) |

## Homes

| Decision | Entries |
| --- | --- |
| **The host never guesses a load** | [1380](1380-no-guessed-loads.md) |
| Nights that two dates share | [1620](1620-nights-of-two-dates.md), [1880](1880-night-cases.md) |
| Candidates from described devices, and their events | [1621](1621-device-candidates.md), [1622](1622-device-plans.md), [1650](1650-mqtt-commands.md), [1701](1701-generated-candidates-against-a-central-schedule.md), [1881](1881-device-sessions.md) |
| Enrollment, identity and the first sign-in | [0026](0026-certificates.md), [0031](0031-enrollment.md), [0345](0345-first-sign-in.md) |
| One reader of time series, with parameters for ambiguous files | [0120](0120-one-time-series-reader.md), [1320](1320-parameters-for-ambiguous-files.md) |
| **Metered delivery as a run of updates**, and readings on the host | [1860](1860-delivery-runs.md), [1861](1861-readings-on-the-host.md) |
| The page and MQTT | [0236](0236-household-page.md), [0237](0237-mqtt.md) |
| Loads of two dates; a device's sessions | [1880](1880-night-cases.md), [1881](1881-device-sessions.md) |
| A session gets its energy once; ambiguous readings and node columns; the regression cases | [2081](2081-energy-once-per-session.md), [2080](2080-ambiguous-readings-and-nodes.md), [2082](2082-regression-cases.md) |
| **Backups have an order, and belong to no run** | [2230](2230-backups-without-runs.md) |
| **A device is a fold of its log;** revisions keep the instruction | [2260](2260-device-log.md), [2261](2261-revisions-keep-the-instruction.md) |
| The charger driver reconciles | [2380](2380-charger-reconciliation.md) |
| Headers need known words | [2157](2157-known-header-words.md) |

## Scale

| Decision | Entries |
| --- | --- |
| **Where the time goes,** at 40,000 and 1,000,000 homes | [3200](3200-where-the-time-goes-at-scale.md), [3201](3201-after-the-speed-work-at-scale.md), [2984](2984-forty-thousand-steps.md), [2950](2950-field-runs-after-the-speed-work.md), [2142](2142-against-the-releases.md), [2102](2102-million-homes-on-new-seeds.md), [2100](2100-small-machines.md), [1924](1924-forty-thousand-again.md), [1921](1921-million-homes-again.md), [1580](1580-where-the-time-goes.md), [1581](1581-million-homes.md), [1703](1703-against-the-release.md) |
| Gateways: threads, reconnects and pacing | [1520](1520-shards.md), [1523](1523-reconnects.md), [1920](1920-prefetched-replies.md), [1922](1922-congestion-window.md), [1923](1923-evicted-handshakes.md), [2101](2101-reconnect-tail.md) |
| The leader's work and round trips | [1540](1540-leader-per-home-work.md), [1541](1541-round-trips.md), [2121](2121-fewer-steps.md) |
| The ledger at a million homes | [1560](1560-enrollment-in-batches.md), [1562](1562-backups-in-shards.md), [1563](1563-ledger-at-a-million.md) |
| The transport and standalone gateways | [0025](0025-transport.md), [0162](0162-standalone-gateways.md), [0247](0247-overload-and-reconnection.md) |
| The cost of a connection and of a reply | [0249](0249-cost-of-a-connection.md), [0250](0250-resident-memory.md), [2103](2103-heap-of-a-root.md), [0242](0242-reply-path.md), [0390](0390-gateway-shards.md) |
| Cold `solve` | [0047](0047-cold-solve.md), [0240](0240-shared-processes.md), [0400](0400-cold-solve.md), [2122](2122-demo.md) |

## Tests

| Decision | Entries |
| --- | --- |
| The simulator's ground truth and privacy audit | [0050](0050-simulator-liveness.md), [1440](1440-ground-truth-and-audit.md), [1441](1441-small-splits.md), [2062](2062-biased-sweeps.md), [2143](2143-the-closing-attendance.md) |
| The history checker, and benchmarks that check their answers | [0055](0055-history-checker.md), [0046](0046-benchmark.md), [0160](0160-fleet-driver.md) |
| Reviews of changed tests | [1460](1460-review-of-the-redesigns-tests.md), [1702](1702-review-of-checks-and-privacy.md), [1942](1942-review-of-zones-and-conditions.md), [1943](1943-second-review.md), [1944](1944-review-of-curved-prices.md), [2120](2120-review-of-six-changed-checks.md), [2140](2140-review-of-exact-verdicts.md), [2141](2141-second-review-of-changed-checks.md) |

## Replaced

The fixes of these mechanisms, which are most entries from 0500 to 1230, went with them.

| Decision | Entries | Replaced by |
| --- | --- | --- |
| One-byte tokens that index a plan set; relays among homes | [0003](0003-tree-roles.md) | [0150](0150-coordinator-and-roles.md), [1280](1280-one-counted-plan.md) |
| Joins at the root, a reserve for late plans, and arrival heuristics | [0004](0004-joining.md), [0056](0056-late-joins.md), [0152](0152-late-joins-in-the-field.md), [0154](0154-reserve.md), [0262](0262-persistent-cover.md), [0621](0621-search-delay.md), [0765](0765-initial-wait.md) | [1280](1280-one-counted-plan.md), [1400](1400-updates.md) |
| Anchors, shifts, references, estimates and batches | [0301](0301-late-plans-as-shifts.md), [0310](0310-anchors-and-shifts.md), [0311](0311-repeated-batches.md), [0620](0620-batch-selection.md), [0625](0625-subtracted-batch.md), [0790](0790-references.md), [0980](0980-moved-loads-form-a-batch.md) | [1280](1280-one-counted-plan.md) |
| Slack in a bound for estimates | [0596](0596-claims-with-estimates.md), [0762](0762-slack-of-estimates.md), [0961](0961-slack-without-plans.md) | [1280](1280-one-counted-plan.md) |
| Sketches, difference counts and guards on published totals | [0207](0207-differences-between-results.md), [0261](0261-differences-of-rounds.md), [0370](0370-revealing-rounds.md), [0542](0542-sketches-in-later-runs.md), [0796](0796-difference-counts.md), [0797](0797-sums-of-totals.md) | [1280](1280-one-counted-plan.md), [1440](1440-ground-truth-and-audit.md) |
| Inferring cars, batteries and night loads from power | [0509](0509-energy-in-fixed-slots.md), [0510](0510-setpoints-follow-the-power.md), [0511](0511-carry-over-of-other-lengths.md), [0702](0702-named-loads.md), [0703](0703-removed-night-loads.md), [0920](0920-changes-that-both-days-make.md), [0922](0922-omitted-night-loads.md), [1126](1126-loads-that-hid-a-change.md) | [1380](1380-no-guessed-loads.md) |
| Header patterns that guess at ambiguous files | [0820](0820-phases-counters-and-labels.md), [0829](0829-input-rules-that-fail-closed.md) | [1320](1320-parameters-for-ambiguous-files.md) |
| A wire encoding derived from the record types | [0007](0007-wire-codec.md) | [0130](0130-protocol-buffers.md) |
| Rounded inputs of a dry run's search | [1840](1840-withheld-rounds.md) | [2040](2040-withheld-updates-are-seen.md) |
| Hand-fitted cooling cycles | [0140](0140-cooling-cycles.md), [0141](0141-tuned-numbers.md) | [0320](0320-one-search-loop.md) |
