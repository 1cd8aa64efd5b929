# 1280: One counted plan per home, under one disclosure rule

Replaces the anchors, shifts, references, estimates, batches, sketches and guards of the earlier entries.

**Problem.** 61810fa6 had 82 expected failures, up from 56 after a round of patches. A review traced about 40 of the README's 70 rows to two decisions:
a plan was counted in parts (anchor plus shift), and a total was audited after the search had produced it. Each patch added a special case to one, and broke the other.

**Choice.** A token names one whole plan by its values, a home whose latest plans lack it waits, and waiting homes change in updates. Privacy holds by construction:
novel plans, a private coin, and random homes left out of an update. docs/architecture.md has the rules.

## Decisions within that design

| question | choice | why |
| --- | --- | --- |
| How does a later run read a token? | Keys per agent and date, and a nonce from the run's key and the iteration | No list of ancestors and epochs is needed. A random nonce per token would double the 8 bytes that a seen total costs per home |
| Does a late home know its standard profile? | No. It sends its whole plan, and the coordinator subtracts the profile | The shape is fitted at round 0. A home with a stale shape or declared energy would fail the ledger's checksum, which blames the root |
| Are seen tokens fetched or pushed? | Only pushed, with polls, and acknowledged by a count | A query at the start plus polls would be two mechanisms |
| May the next iteration overlap the record of a round? | No; only its reveal and commit | Otherwise the hosts' list of seen totals could have an entry that a new leader lacks. It costs one log write per published total |
| May the search go on after an earlier, better total is published? | It returns to that total | The later moves were judged novel without it |
| Does the root search before the gate? | No | A home that goes offline in those 15 minutes would be counted at a move that it never learns of |
| Which zones does an unfit update revert? | Those whose reversion alone improves the cost; all at the second failure | Reverting greedily is cubic in the zones |
| At which total is a bound taken? | Outside a descent or a refinement the working total returns to the last round | A bound fixes absent homes at their working plans, which the committed round did not always have |
| Does a fresh run of stand-ins keep the seen totals? | No | The operator holds their secrets, and repeated experiments would each lose 32 homes |

An amendment no longer forbids a return to the inherited plan. That rule protected the distance between two results, which the coin now does.

## Options that the design had rejected, from models

| option | why not |
| --- | --- |
| A rise in cost ends the run and continues under a new id | A client that follows the date sees the cost rise, which breaks promise 3 |
| Only a home's first move of a date is free | At 120 homes the gap rose from 2.9% to 6.9%, and with few flexible homes at 1,500 from 0 to 18%. A lost round made the same move free again, which isolated one home |
| Novelty by submission | Resubmitting earlier values isolated one home |
| Yesterday's default plan as a placeholder | If a shared planner is down, two dates' rounds 0 give the offline homes' plans |
| Shards that are whole zones | Holders become neighbors, and a lost gateway silences whole zones |
| Delete the guards without a replacement | Without the coin, without leaving homes out, or forgetting lost totals, 40%, 75% and 43% of lockstep histories left fewer than 4 homes |
| Publish every improvement | The gap at 120 homes was 5.4%, against 3.0% with one total per 64 iterations |

## Result

Expected failures fell from 82 to under 20. Of 3,000 new simulator seeds, 2,988 passed and none violated I5. Eight failures were one bug in resolving a token, now fixed;
three are known issues, and in one the scenario's amendment had its cutoff before its base was final.

The search got worse on small rosters, and slower on all: see [performance](../docs/performance.md#with-gate-closure). Fewer than k waiting homes cannot move, a lost total strands its homes,
and the coin halves returns. Holding k punctual homes out of round 0, so that the latecomers always have company, is untried: it distorts the baseline.

Backups are kept through the day after the delivery day. They had ended with the horizon, so without a lookahead a disk lost after midnight could not cancel its night load.
