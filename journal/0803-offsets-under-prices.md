# 0803: A few homes with an offset never moved under prices

**Found by** a model tester of journal 0793's fix.

**How it showed.** 25 of 120 homes added 1 W to their plans. No `price` amendment moved them.

**Cause.** The offset replaced their first move. All other homes moved in that iteration, so no later sum had `min_movers` movers.

**Fix.** Under a separable cost an offset replaces no move. It still answers a roll call or a batch's poll.

**Test.** `RevisedShiftTest.aFewHomesWithAnOffsetMoveWithTheOthersUnderPrices`.
