# 0263: Pool size per population

**Problem.** Step matching recovered 0.45-0.75% of 2,000 homes. **Wrong guess:** that larger rosters met the target. The command
measured a run that ends at convergence; the 200 iterations of a run with a cutoff gave 2.5% at 5,000 homes and 0.2% at 40,000.

These are single sums in `SearchModel`, workload seed 71: means of three runs, or one run at 40,000. Cells are the worst workload;
`duplicates` was not decoded.

| homes | movers per pool | mover target | homes recovered | gap; at 40,000 the excess |
| --- | --- | --- | --- | --- |
| 2,000 | 32 | | 0.40% | 0.36% |
| | 64 | | 0.12% | 0.57% |
| | 96 | | 0.03% | 0.99% |
| | **128** | | 0.03% | 1.06% |
| | 288 | 200 | 0.02% | 2.4% |
| | 128, with cooling cycles | | 1.05% | 0.33% |
| | 384, with cooling cycles | 450 | 0.13% | 2.9% |
| 5,000 | 53 | | 2.5% | 0.12% |
| | 128 | | 0.53% | 0.14% |
| | 288 | | 0.36% | 0.22% |
| | 288 | 320 | 0.21% | 0.16% |
| | 384 | 450 | 0.09% | 0.25% |
| 40,000 | 288 | | 0.20% | 0.056% |
| | **384** | | 0.10% | 0.071% |
| | 512 | | 0.05% | 0.098% |

What failed:

- 320 movers at 5,000 homes passed on seed 71, but `duplicates` of seed 1 ended at gaps of 1.36% and 0.77%: a sole pool leaves the
  root nothing to choose from. Pools of 192, which the cohorts supply, give 0.17-0.36%.
- 64 movers at 600 homes left a revision out, and tiny rosters lost their optimum. Hence one factor per 500 homes.
- 384 from the first iteration missed a gap of 1% after ten iterations with 10% drops. The first 12 keep 288.

**Still missed.** Under field conditions, 2,000 homes run about 500 iterations, and 0.25-0.65% are recovered. A sole pool is opened
with as few as 32 movers, and homes repeat rejected moves, so two sums differed in one home. More movers cost the gap, as above.
Not tried together with these pools: withholding a repeated move (0071).
