# 0793: A new default plan with new costs was ignored

**Found by** a model tester of the core.

**How it showed.** 240 homes kept their candidates, made another one the default, and gave the old one a cost of 1. Amendments ended `optimal` with 238 homes at that worst plan.

**Cause.** Reordered plans kept their counted load, with its old cost. The root saw no gain in leaving it.

**Fix.** In a run that weighs local costs, a home whose reordered plans make its counted load costlier reports a revised shift. With `min_movers` of them, an amendment approves their moves. Fewer are listed as `waiting`.

Making the new default plan an offset came first. A model tester showed that 25 such homes then never moved under prices (journal 0803), and it led to the leak of journal 0791.

**Left.** A higher cost of a selected plan alone, with the same default plan, still reaches the total only with the next approved sum of that home's cohort.

**Test.** `RevisedShiftTest.anAmendmentCountsANewDefaultThatMakesTheOldOneCostlier`.
