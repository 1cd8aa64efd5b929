# 0594: A price run moved nobody (C2)

**Found by** a model tester of results.

**How it showed.** With 2-4% of the homes moving past midnight, a `price` run ended after one iteration without a move.

**Cause.** A pool with too few changes of the lookahead is withheld, and the next move forbids them. The search took the first iteration without a move as the last.

**Fix.** A separable search ends when the regret is 0, or after three unmoved iterations in a row. Those cover both kinds of move in either order.

**Test.** `PricedLookaheadTest.aFewMovesPastMidnightKeepNoOtherHomeFromMoving` fails at 25b67d8 with 10 and with 40 cars. The script holds.

**Cost.** Up to two polls. A home whose cheapest plan is withheld keeps its plan, instead of taking the cheapest one before midnight.
