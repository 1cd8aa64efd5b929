# 2060: The root reveals only the total of the recorded tokens

**Problem.** In `RANDOM_GRID` 930452, one of 3,000 seeds, a delivery run's total and the next differed by one home. The trace had a `CommitRound` without a `RecordTokens` before it.
A flipped bit had turned the source of the root's notice from `WORKING` into `LAST_ROUND`. So the coordinator recorded nothing, asked for the round, and got the working total.
The ledger refused it and excluded the root, but the operator had seen it. The next root repeated the update without that home, and the others still counted as novel.

Delivery runs were a wrong lead. Any damaged field that decides which tokens a round has does the same: the source, `keepsTokens`, the approved pools, the reverted zones and the round's number.
The audit had hidden the kind, because its check that a revealed total is recorded exempted faulty roots. Only the rare combination that isolated a home was reported.

| option | why not |
| --- | --- |
| Record the tokens for `LAST_ROUND` too | They would be the wrong tokens |
| A checksum over the decision | Covers damage after it is computed, and not a root whose totals and notices disagree |
| Deposit every round, so that deputies verify it | Two more steps per round, and a small roster may have no deputy |
| After a refused round, make no home of the date novel | A single faulty device would keep homes waiting (I9) |
| **The request has the checksums of the last recorded tokens, and the root compares them** | Chosen: 8 bytes per zone, and no further message |

The checksums are those of the *recorded* tokens and not of the announced ones, which a withheld round leaves unrecorded. On a mismatch the root names itself, as it does for a damaged key.
A root that both damages its decision and skips the comparison is still possible; one that sends arbitrary plaintext is outside the model.

The audit's exemption is gone. `FaultyRoleTest.aRootWhoseNoticeIsDamagedRevealsNoUnrecordedTotal` fails in both of its cases without the comparison.
