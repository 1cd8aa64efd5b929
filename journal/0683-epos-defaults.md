# F5: the default local cost and the scale of `epos`

**Found by** a model tester of the inputs. Without `localCostFunction`, the selections differed from those with I-EPOS's default. Values near 1e-9 gave a total of 0.

**Cause.** The default was `INDEX`, and I-EPOS's is the score. The largest magnitude was measured after rounding to an integer, so the scale stopped at 1e8.

**Fix.** The default is `DISC`. A magnitude that rounds to 0 is measured again at 1e8. The scale is at most 1e12, the largest `cost_unit_watts`,
so a data set below 1e-10 is refused.

**Tests.** `EposExperimentTest.usesTheScoreAsTheDefaultLocalCost` and `scalesOrRefusesTinyValues`, which failed before.
