# 0766: Refinements were too short for 600 homes, and too many for 4,096 (A13, T1)

**Found by** the measurements of 0621, and by the review in 0430.

**How it showed.** 600 homes ended at gaps of 0.73-1.18% where 1% is asked. 4,096 homes took 117 polls where 75 are asked.

**Options.** `SearchModel`, 600 generated homes, seeds 1000-1023, one run each.

| change | above 1% | median gap | worst | mean polls |
| --- | --- | --- | --- | --- |
| None | 6 | 0.88% | 1.24% | 117 |
| No stall above 1% | 5 | 0.88% | 1.18% | 200 |
| That, repeating only the last half or quarter | 11, 8 | 0.99%, 0.91% | 1.41%, 1.31% | 200 |
| That, with one repetition of 135 iterations | 1 | 0.76% | 1.01% | 197 |
| Other end values of noise, damping, approval, step, comfort or the mover target; nine variants | 4-12 | 0.92-1.01% | 1.17-1.51% | 117-129 |
| Cohorts of 128 | 5 | 0.89% | 1.09% | 118 |

Only slower freezing helps.

**Fix.**
- If a refinement has gained and still leaves a proven gap above 1.2%, the next is three times as long. On seeds 1000-1039, 1 run ends above 1% instead of 9, and the worst at 1.05% instead of 1.24%.
  Ten runs of 1,200 homes are unchanged.
- A descent is always followed by a whole refinement. The short one assumes prices that the descent has discarded. `MassReturnTest` showed that once 0761 had reordered its events: the short refinement gained nothing, and the run ended 1.06% above the undisturbed one.

**Built and undone: a stop after a refinement that proves 0.5%.** Six runs of 4,096 homes took 59 polls instead of 118, at a median gap of 0.27% instead of 0.26%, and the test of 75 polls passed.
On the seven workloads at 3,000 homes, the excess rose by up to 0.07 points. But two other tests of `SearchModelTest` failed: the bound ended 0.44% below the optimum where 0.3% is required, and the peak
with slow homes 0.68% above it where 0.4% is. The polls stay an expected failure.

**Tests.** `SearchQualityTest.sixHundredHomesEndWithinOnePercent`.

**Cost.** 600 homes take 183 polls instead of 118. `heavy_tail` at 3,000 homes (seed 9801, three runs) takes 196-200 polls instead of 175-176, for an excess of 1.9-2.7% instead of 2.1-2.8%.
