# 0170: The privacy audit of the gateway protocol

**Problem.** The old audit worked per iteration and per host. Replies now cross iterations, masks are sealed, and the
operator's machines count as one party.

**Design.** One transcript per run. Each reply has an unknown per mask and one for its delta. A party's readings are rows
over them, less the terms that it knows: a holder's own masks, and the stand-ins' deltas. Sealed content belongs to the
owner of the recipient key, and a key that no host announced belongs to the operator. The operator is also given every
change of the root's total, although it sees only rounds and prices.

Rejected: giving every home the operator's masked replies too. By inspection it fails with two holders, where a pool's
leading holder can get one cohort's other side. So the audit checks single parties; the coalitions in docs/privacy.md are reasoned.

Wrong guess: that every iteration sends a poll to some host. In 3 of 300 seeds one summed only held replies. Such a sum
still has `min_movers` movers, so the audit accepts it, although the design says that late replies are never opened alone.

| found by | defect | fix |
| --- | --- | --- |
| 62 enrolled homes beside 188 stand-ins | Roles were drawn among the refusing homes; nobody joined | Draw among the stand-in hosts |
| 75 enrolled beside 175 | Stand-ins raised the required cover but could not give it | Count and draw only homes that hide others |
| A rejected join, then a second joiner, 64 homes | At a share of 1 the cover was deterministic. The two sums differed by 6 homes | Draws above one half go to a random plan. Capping the share at one half would leave fewer than 32 movers on average |
| Random seed 554 | A coordinator of epochs 1 and 3 summed epoch 2's dry-run replies as joins, and round 0 had tokens that name no plan | A skipped epoch voids held replies |

Left: with a search of 8 iterations, a lone joiner of 1 W, far below its standard profile, stayed out in some of six
cases, probably because the search did not undo its cover. The test now uses an exporting home, so it checks the cover and not the search.
