# The final independent check

## Problem

The fault driver had run only at 3,000 agents or fewer, which at fanout 4 is a root with leaves. 40,000 agents give 78
cohorts on four levels. The protocol had also changed since [0055](0055-history-checker.md). I wrote none of the code.

## Promises

I read the ledger, root, tree, member and recovery code against each promise of the README, `guarantees.md` and
`privacy.md`. Capitals are properties of the recorded histories. For the other checks I confirmed only that they exist.

| promise | enforced in | checked by |
| --- | --- | --- |
| Total and selections commit together, and survive crashes, pauses and partitions | `RunRecord`, `DurableReplyInterceptor` | `DURABILITY`, `IMMUTABILITY`, `FollowerAcknowledgmentTest` |
| An old, empty, torn or corrupt replica catches up first; a lost majority blocks | `Recovery` | `*_REPLICA` scenarios, `RecoveryTest` |
| A replaced root cannot commit | `RunRecord` | `LedgerStateTest`, `MutationTest` |
| An agent without its plans stays counted and is never answered wrongly | `SelectionReader` | `*_HOST` scenarios, `HostApiTest` |
| Final plans are backed up; retention periods | `SelectionService`, `RunCatalog` | `RetentionTest` |
| A total is the exact sum: nobody missing, nobody twice | `WorkingState`, the token checksum | `EXACT_TOTAL`, `VALID_SELECTION` |
| An unreachable agent counts at its last plan or standard profile | `WorkingState` | The same, in `STANDARD_FAULTS` and `OUTAGE` |
| Late joiners are admitted if the cost does not rise, and retried | `JoinLoop`, `Root` | `OUTAGE`, `LateAdmissionTest` |
| The cost never rises | `Committer`, `RunRecord` | `MONOTONIC_COST` |
| Queries return the latest round or 503 | `Ledger`, `BarrierBatcher`, `SelectionService` | `LINEARIZABILITY`, `VALID_STATUS` |
| A final run is served without a quorum | `RunRoutes` | `LedgerApiTest` |
| A run is final by its cutoff, with no host online, and never changes | `RunSupervisor`, `RunRecord` | `FINALITY`, `DailyScheduleTest` |
| Hosts' clocks do not matter | `Epoch` | `WRONG_CLOCKS` |
| Plans never leave their agent | `Member` | `CanaryIT`, `ArchitectureTest` |
| Only the agent's or its host's token reads a selection | `HostAccess` | `ACCESS_CONTROL` |
| An opened sum has `min_movers` movers; few movers are pooled | `CollectorIteration`, `Holder` | `PrivacyAudit`, `SmallSumTest`, `TreeSettingsTest` |
| No mask, nonce or pad is reused; all replies look alike | `ReplyMasker`, `SelectionKey` | `PrivacyAudit` |
| Late and repeated joins isolate nobody; an agent's floor holds | `JoinLoop`, `Member` | `SmallSumTest` |
| A team is on three hosts; too small a roster is refused | `Topology` | `TopologyTest` |
| Mutual TLS excludes outsiders | Not read | `TransportTest`, `RatisLogTest` |
| A host speaks only for its own agents | `HostRequests`, `HostedRun` | Had no test. `LedgerStateTest` now covers the ledger's check; `HostedRun`'s still has none |

A client history cannot show what agents learn, so the evidence for privacy inside the tree is simulated.

## Results

`testkit/treeplan faults` ran on one shared 32-core machine at load averages of 24 to 83, with 3 replicas, and with
`--hosts 8` at 40,000 agents. No scenario was changed or rerun. Every round was summed over all agents' answers.

| commit | agents | seed | scenarios | calls | rounds | worst gap | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 68bba5f | 40,000 | 801 | `EMPTY_REPLICA`, `KILL_ALL`, `KILL_LEADER`, `KILL_ROOT`, `KILL_ROOT_CHILD`, `OUTAGE`, `STANDARD_FAULTS` | 29,535 | 232 | 0.23% | pass |
| 68bba5f | 40,000 | 802 | `EMPTY_HOST`, `ISOLATE_LEADER`, `ISOLATE_ROOT`, `OLD_HOST`, `OLD_REPLICA`, `PAUSE_LEADER`, `PAUSE_ROOT` | 17,318 | 237 | 0.16% | pass |
| fb8f4e6 | 40,000 | 804 | `CORRUPT_REPLICA`, `ISOLATE_JOINING_ROOT`, `ISOLATE_LEADER_OUTBOUND`, `ISOLATE_ROOT_CHILD`, `ISOLATE_ROOT_INBOUND`, `PAUSE_ROOT_CHILD`, `TORN_REPLICA` | 20,786 | 217 | 0.14% | pass |
| fb8f4e6 | 40,000 | 805 | `CORRUPT_HOST`, `FULL_DISKS`, `ISOLATE_LEADER_INBOUND`, `ISOLATE_ROOT_OUTBOUND`, `LONG_PAUSE`, `TORN_HOST`, `WRONG_CLOCKS` | 25,715 | 257 | 0.18% | pass |
| 68bba5f | 3,000 | 803 | Those of 804 and 805 | 25,538 | 395 | 0.30% | pass |
| d9fbed7 | 3,000 | 806 | Those of 801 and 802 | 20,641 | 408 | 0.42% | pass |

On d242276, one run of 40,000 agents used 19 one-core VMs (3 replicas, 16 hosts) with a 60 ms round trip. While it
optimized and `check` recorded, these faults occurred within 112 s:

- Power loss, which drops unsynced writes: all replicas, then all hosts, then each replica, the leader last.
- A 5 s pause of each half of the hosts.
- Three partitions, the last with the leader in the minority.

The history of 3,383 calls passed, and a second sweep summed all 41 rounds. The run was final in epoch 16, with every
agent joined and a certified gap of 0.18%. The ledger took 20 s to answer after losing power on all replicas.

## Findings

**The schedule's repeat run could replace a good result with a bad one.** I found this by reading: all checkers compare
rounds within one run, whereas homes and exports follow a date's newest final run. After rejected late joins, the
schedule opened a second run. An outage from then until the cutoff would finalize that run at round 0, at worst with
every home at its standard profile.

| option | outcome |
| --- | --- |
| Replace the result only if the cost is no worse | Defeats the repeat run, which exists because the true total is higher |
| Discard a repeat run that has not converged or has fewer homes | Needs a new stored phase in the ledger, API, export and dashboard. Not built |
| Leave repeats to the operator | Chosen, in fb8f4e6. Rejected late joiners now wait for the operator, whose repeat has the same hazard; `operator.md` says so |

`guarantees.md` was corrected in four places: backups can take 10 minutes and expire; a query by date does not follow
an unfinished repeat run; agents also see counts and regrets; and the ledger cannot itself verify a total.

I also reviewed ef1244c, which runs the double-count mutation without the privacy audit. Its mutation, seed and expected
invariant are unchanged, so it is as strict.
