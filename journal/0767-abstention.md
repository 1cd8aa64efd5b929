# 0767: One offline home kept a cohort from returning to an earlier result (C12)

**Found by** a model tester of results.

**How it showed.** A day was planned with the right prices, amended with wrong ones, and amended with the right ones while one home was offline. Half of the homes kept the wrong plan.

**Cause.** The total would differ from the first result in one home, so it may not be published. The root can omit only whole pools, and under `price` the omitted pool repeats the same move.

**Fix.** The root rejects that move and repeats it with a probability of abstention that leaves about 1.5 times `min_movers` homes behind. It raises that by a tenth after each further failure.
Only the omitted pool repeats its move. If all did, the few abstentions would spread over many pools, and two sums of one collector would differ by a single home.

**Test.** `RevisedShiftTest.oneOfflineHomeKeepsFewHomesFromReturningToAnEarlierResult` failed before.

**Cost.** One more poll per attempt. A pool below 2.5 times `min_movers` still stays behind whole.
