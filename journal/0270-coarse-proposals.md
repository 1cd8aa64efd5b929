# 0270: Price control under coarse proposals

**Problem.** `duplicates` at 40,000 homes ended 0.27-0.41% above the bound on seed 91; the target is 0.1%. Seed 71 had hidden
this: its optimum has 3 priced slots, while that of seed 91 has 42.

## Cause

Figures are the mean excess of one `SearchModel` run each on `duplicates` seeds 91-93, 96-98, 101 and 103.

| hypothesis | test | result |
| --- | --- | --- |
| | Unchanged | 0.319% |
| Whole plans cannot reach the bound | Round the LP solution | No: 0.036% on seed 91, at most 0.073% |
| The search stops early | 500 iterations | 0.239% |
| The price of local costs is too high | No such price | 0.243% |
| **Proposals are too coarse** | A quarter of `min_movers` | 0.060% |

The gains of 0140 were fitted for pools of 96. In a pool of 384, identical homes move together, so late in a cycle a proposal
was 0.5% of the peak per slot, against a residual of 0.2%. The root rejected nearly all, the residual persisted, and the
prices integrated it at a growing gain: the bound fell from 0.3% to 3.6% below the optimum. The next cycle started from those
prices at an excess of 60%, and regret jumps restarted the descent, so no long cycle completed.

## Options

| change | mean | worst |
| --- | --- | --- |
| None | 0.319% | 0.60% |
| A: 4% of the rejected proposals in the residual; B: gains limited by the proposal size | 0.142% | 0.28% |
| C: eleven ramp values refitted by an evolution strategy | 0.109% | 0.18% |
| A and C | 0.086% | 0.13% |
| B and C | 0.100% | 0.20% |
| A, B and C | 0.088% | 0.13% |

C doubled the excess of `heavy_tail` at 5,000 homes. On ten other rosters, eight of them of 5,000 homes, the mean was 0.219%
unchanged, 0.218% with A, 0.181% with A and B, and 0.302% with all three.

**Chosen:** A, B and three values of C, which fade out toward 5,000 homes: eight times the final approval smoothing, and about
twice the choice noise at both ends. On seeds 91-93, 96, 98 and 103 that gave 0.05-0.18%, from 0.16-0.60%. The noise raised
local costs by 0.3%, so the cycle's comfort share rose from 1.1-0.4% to 1.3-0.55%.

## Failures

These ran only the first cycle, which ended at 0.40% unchanged.

- Four times the mover target, for more proposals: 0.66%.
- A tenth of the final price gains: 0.34%.
- Reaching the mover target by more noise instead of less damping: 0.21%, but 0.56% with lower price gains.
- A fit that weighted 1% of local cost like 40% of excess only raised the comfort share.

Forecast noise per cohort changed nothing on top of A, B and C.
