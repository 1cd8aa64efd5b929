# 0768: An amendment moved many homes for under 1% of the peak (C14, T3)

**Found by** 0380, and by a model tester of results.

**How it showed.** Lifting a cap, or repeating an amendment, changed the plans of 15-25% of the homes for under 1% of the peak.

**Cause.** Any lower cost was committed.

**Fix.** A `peak` amendment that starts within its limits and adds no new plans must gain 0.1% of the peak for each 1% of the homes that it moves, or 1% in all (`MinimumGain`).
The root counts approved moves, which is at least the number of changed homes. The day's own peak counts as well as the cost, which has only an eighth of it under a higher lookahead.
A flat 1% would also have refused a few homes' large gains.

**Tests.** `SearchQualityTest.liftingACapMovesFewHomesUnlessThePeakFallsByOnePercent` failed before. `LatePlanTest.oneRevisionDoesNotDisturbAResultThatMeetsItsCap` now follows from this rule unless its amendment finds such a gain.

**Cost.** Such an amendment can leave the peak up to 1% above what it has found.

**Left.** The pilot's report of two homes that a cap at noon sent into the evening peak has no script, and was not reproduced.
