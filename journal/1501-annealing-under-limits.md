# 1501: Where limits bind, the refinement stays

**Problem.** The annealer solves for the prices of all terms, so it should serve a grid too. `SearchModel`, 40,000 `mixed` homes, transformers of 1,200-2,200 homes; two or three tree seeds each.

| | iterations to 1% | polls | gap |
| --- | --- | --- | --- |
| No limit binds: refinement | 7 | 55 | 0.04-0.05% |
| No limit binds: annealing | 6-7 | 20-25 | 0.13-0.19% |
| 30% of the nodes congested: refinement | 36 | 116 | 0.59-0.68% |
| The same: annealing, and the refinement after it | 84-85 | 158-162 | 0.60-0.64% |

All zones share one Hessian. A zone at its limit has emptied the priced slots and responds unlike the others, so its prices oscillated, and no total met the limits in 50 iterations.

**Decision.** If the limits have over 2% of the prices after the descent or the cooling, the refinement takes over. That restores the third row exactly.
With slow homes, a cooling that is abandoned cost 66-70 iterations to 1% instead of 43-46, so a run that starts with a violated limit keeps its descent.

**Next.** Scale the shared Hessian per zone and slot by the zone's own variance. Zones with one proposal give no covariance at all: for hundreds of small zones, take the deviations between zones.

**Still open: 24 zones of `few_flexible`.** Each has about 65 flexible homes, of which 32 must move in every sum. Four runs end at 0.9-1.3% after 199 polls, and at 0.9-1.4% without the annealing.
The refinement approves next to nothing there, because the noise that supplies the movers makes every proposal worse than the total.
