# 2298: An assessment preceded the result (Q8, K18)

**Found by** a model tester. A committed run's assessment said at least 90 kW, and its result had 20.

**Cause.** The root assessed only the first round that met the limits, and the search went on to lower the cost.

**Fix.** For a run with a round, the ledger computes the figures from that round and the amended result, with the root's `Assessor`. Only the root knows the moves, so it reports their count before each round. A later root reports the whole roster.

**Tests.** `AmendmentRoutesTest.aRunWithARoundShowsTheAssessmentOfThatRound`, `ConditionalRunTest.aCommittedRunMovesNoMoreHomesThanAssessedAfterACrashOf`.

**Cost.** One small ledger entry per round of a conditional run.
