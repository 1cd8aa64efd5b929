# 0599: Weights of 1 were finite prices (C9)

**Found by** a model tester of results.

**How it showed.** Under `target` in watts, homes with `beta=1` moved to costlier plans. With alpha + beta = 1, nobody moved for an easy limit.

**Cause.** A global weight of 0 was replaced by 10^-12. A large cost outweighed that, and the highest price of a limit did not.

**Fix.** A home's own beta of 1, which rest days use too, forbids the move in all three choosers. While a limit is violated at its highest price, the root divides the price of the
weighted local terms by 4 per iteration, and doubles it again while the limits are met.

**Failed.** Without the recovery, one of the two test cases met its limit at a summed local cost of 1,250 for an optimum of 160. With it they end at 161 and 160.

**Tests.** `ObjectiveSearchTest.homesWithABetaOfOneYieldNeitherToALargeCostNorToALimit` and `aLimitPrecedesWeightsThatAddUpToOne` fail at 25b67d8. Both scripts hold.

**Cost.** In classic mode, a home with a beta of 1 used to move for a limit, and no longer does.
