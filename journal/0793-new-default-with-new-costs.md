# 0793: A new default plan with new costs was ignored

**Found by** a model tester of the core.

**How it showed.** 240 homes kept their candidates, made another one the default, and gave the old one a cost of 1. Amendments ended `optimal` with 238 homes at that worst plan.

**Cause.** Reordered plans kept their counted load, with its old cost. The root saw no gain in leaving it.

**Fix.** The reference of journal 0790 is kept only if the counted plan has not become costlier. Otherwise the new default plan is an offset, which journal 0791 lets a batch open.

**Left.** A higher cost of a selected plan alone, with the same default plan, still reaches the total only with the next approved sum of that home's cohort.

**Test.** `RevisedShiftTest.anAmendmentCountsANewDefaultThatMakesTheOldOneCostlier`.
