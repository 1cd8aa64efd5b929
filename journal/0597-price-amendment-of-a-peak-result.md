# 0597: A price amendment pays for a short plan's morning twice (C5, open in part)

**Found by** a model tester of results.

**How it showed.** A `price` amendment of a `peak` result with a lookahead moved every short plan to a more expensive one, and said `optimal`.

**Cause.** The base counts a short plan's morning again in the lookahead. The amendment continues from those totals, so it inherits the rule.

**Partial fix.** Without limits, a short plan never moves to a higher price than that of its followed plan. Such a run is not `optimal`.
A home still moves to the morning only if that is cheaper when paid twice. The script therefore still fails: 203 of 400 homes are on a more expensive plan.

**Options.** These were worked through against the code, and not built.

| option | why not |
| --- | --- |
| Homes choose by their real prices | The counted cost can rise, and the ledger then refuses the round for all homes |
| Switch the rule, and keep the base's extension like frozen slots | The right fix. It changes what a token counts, so `SelectionReader`, the earlier tokens, the carried load and both checkers must follow. A shift's hash also depends on the rule, so the publication guard would overestimate distances across the switch |
| No prices in the lookahead | Load after midnight would be free for long plans |

**Tests.** `PricedLookaheadTest.anAmendmentOfAPeakResultMovesNoShortPlanToAHigherPrice` fails at 25b67d8. `anAmendmentOfAPeakResultMovesShortPlansToACheaperMorning` is an expected failure.
