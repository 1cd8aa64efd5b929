# A5 again: a forced move left outdated slots

**Found by** a model tester of the core. After a restore, a second amendment published 19 kW and a met cap for 281 kW instructed.

**Cause.** Journal 0661 detects outdated slots by a changed digest. A home whose elapsed slots rule out its selection moves within one plan set, to a plan that differs in the frozen slots.

**Fix.** A run records whether a round with moves had `hasRevisedShifts`, and its freeze then stays too.

**Test.** `ContinuedRunTest.keepsSlotsFrozenThatLackAForcedMoveWithinOnePlanSet`, which fails without the fix.

**Cost.** The flag says that a home had to move, not that it did, so a freeze can stay without need.
