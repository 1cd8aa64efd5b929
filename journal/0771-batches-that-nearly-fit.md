# 0771: Late homes got too little search

**Found by** `GridRunTest` and `FieldTest`, once 0765 had moved their events. Each was traced; neither test was changed.

| how it showed | cause | fix |
| --- | --- | --- |
| A zone's batch left a feasible limit unmet, with 47 s left | It was opened in iteration 38 of 40 | `max_iterations` counts from the last batch |
| 600 homes ended at a gap of 2.7% after a quarter had returned | Below 8 cohorts, a mass return got only the short refinement | It gets a whole one. That seed then ended at 1.0% |
| A batch was subtracted with 43 s left, 0.2% above the committed peak and 2% above its bound | The search had stalled | It refines once more, slowly, if the bound leaves room |

Field runs of 600 homes, seeds 3-10, one run each, with and without the second fix:

| `min_movers` | gaps before, % | after |
| --- | --- | --- |
| 6 | 2.5, 2.7, 0.9, 0.5, 0.6, 1.0, 1.4, 1.1 | 2.9, 1.0, 0.9, 0.5, 0.8, 1.2, 0.7, 1.1 |
| 32 | 2.8, 1.4, 1.0, 2.8, 1.1, 1.7, 1.6, 4.9 | 2.8, 1.2, 1.0, 3.2, 1.1, 1.8, 1.6, 3.5 |

**Failed attempt for T1's 600 homes that revise until the cutoff** (seed 3). A refinement three times as long after each return and batch gave 2.9%. That run ends with 24 homes that are not counted exactly,
too few for a batch, which we take to be the rest of its gap.

**Tests.** `SearchLoopTest.aBatchGetsAllIterations` and `resumesOnceTowardACommittedPeakThatItsBoundPermits`.
