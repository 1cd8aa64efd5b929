# 2295: An infeasible limit stopped the rest (S1, S2, S3, Q4)

**Found by** a model tester, on real processes.

| bug | how it showed | cause |
| --- | --- | --- |
| S1 | With other load on 10 of 30 transformers, nobody moved | One node's worst slot refused every total, but no approval looked at it |
| S2 | A feasible cap was missed beside infeasible transformers | Their reheated shortfalls made every later total worse than the best |
| S3 | `--reduce 5MW` found 0 W after an earlier cap | The worst slot again, and a proof ended the search |
| Q4 | An infeasible reduction broke an earlier cap by 399 kW | All slots of a limit share one summed shortfall. After an update, no condition applied at all |

**Fix.** A limit has *bounds* that no round exceeds: its worst shortfall at the start, and in an amendment its met slots. Approvals enforce them.
When the search stalls, every violated limit is *conceded* until its proof fails. Its shortfall then only falls, and its violated slots are priced as if just met.
After 12 iterations without a gain it is *held*. With all held, one more refinement lowers the cost. Proofs go from the smallest shortfall up, in growing batches, and cost no budget.

| option | outcome |
| --- | --- |
| Steer by the limit raised by its proved shortfall | Not built. A proof takes one awaited poll per limit, so 110 nodes would take longer than the window, and a returning home voids them all |
| Keep the best total of each zone | Not built. The coordinator keeps one set of best tokens, and a feeder's or the total's limit spans all zones. Only zones whose update worsens a worst slot are reverted by themselves |
| Met slots stay met in first runs too | Not built. A large site must pass through other slots, and no cap is committed there |
| Enforce the bounds in all of an amendment | A feasible reduction beside an earlier cap took 84-95 iterations instead of 14-32. Now its first phase may leave them for a time, and takes 14-32 again |
| Conceded slots priced equally with the earlier cap's | 74-239 kW, where a central search that keeps the cap reaches 221-282 |
| **The same, and slots in which proposals exceed the bounds gain price** | 190-249 kW. Twice that rate gave 176-259, and no reheating 204-276 in 50-75 more iterations |

The figures are from `SearchModel` with 1,800 homes and two seeds. The model now returns to its best total between repairs, as the root does.

**The check.** 100 new seeds of 30 transformers of 20 homes, up to a third infeasible, the others 3-30% above a central search: no feasible limit was missed.
The peak was a mean of 0.45% of the saving above that search's, and over 1% in 18 seeds. Retries of unprovable limits had raised it after the cost's refinement.
That refinement is now repeated when they do. On 60 of those seeds, the mean fell from 0.58% to 0.30%, and 5 instead of 14 are over 1%, at most 1.8%. It costs 294 polls per home instead of 264.

**Tests.** `InfeasibleLimitTest`.

**Cost.** An infeasible reduction takes about 126 iterations instead of 33, unless the run is rolling and asks for none. Without a violated limit, nothing changes.
