# 3080: Restoring an earlier cap undid the neighbouring reduction

**Found by** a model tester ([2850](2850-cap-restoration-undoes-a-reduction.md)): 20:00 went from 60 to 183 kW.

**Cause.** The restoration moves homes into the missed cap's period, which is often unavoidable for a while. Three things kept them there:

- Its total was published, so their returns were not novel, and half of them abstained.
- The next loop began with an open limit, whose working total leaves the restored cap, so none of its totals could be a round.
- A rolling amendment abandons a violated limit after 8 iterations, the last 3 without a gain. It ended at iteration 9, with 800 homes too.

**Fix.** The restored total stays unpublished. The next loop concedes the missed limits at once, so each approval keeps the cap and lowers the shortfall. A rolling amendment goes on until those limits are held.

**Options.** Simulated rolling amendments with k = 32, 6 seeds each. The figures are the kW lost in the worst slot of the reduction. *Groups* is the tester's case. In *half*, only half as many homes can avoid 20:00, so some loss is necessary. *Random* has random start times, under `peak` and `price`.

| option | groups, 200 homes | half, 800 | random, 600 |
| --- | --- | --- | --- |
| Before | 124 | 744-747 | 0-455 |
| First search with the missed slots bounded and conceded, then as before | 0 | 744 | 0-443 |
| That, unpublished and conceded afterwards | Not run | 354 | 0-244 |
| Unpublished, and not abandoned | 0-7 | 72-127 | 0-97 |
| **That, and conceded** | 0 | 47-62 | 0-74 |
| That, after the bounded search | 0 | 41-112 | 0-82 |

**Wrong guess:** the bounded first search solves the tester's case in 2 iterations, and nothing else: a sum of 32 moves almost always raises one of four slots without room.
The last three rows never abandon a phase. The product abandons the cost's refinement as before, which saves about 30 iterations. It loses 0-4 kW in *groups* with 800 homes, 50-165 kW in *half*, and on average over the period 0-51 kW in *random*. Two further ordinary amendments recover at most 78 kW of that in *half*, and 11 kW in *random*.

**Test.** `EarlierCapTest.isRestoredWithoutUndoingTheReduction`, now on a node and the total, rolling and ordinary; 20 seeds pass. On real processes, the tester's script keeps 60 kW on 8 of 8 dates, and meets a feasible second cap on 2 of 2.

**Cost.** Such a rolling amendment takes 37-75 iterations instead of 9-24, and its first round comes later. On real processes with 200 homes it took 1-3 s. A feasible second cap now takes 33 iterations instead of 33-2,001.

**Still open.** `isRestoredOnceHomesCanMoveAgain`. That run has no update, so the ledger refuses any higher summed shortfall, and every restoration raises it. A fix needs a stored priority of caps in the cost that the ledger, the API and the history checker share. It was not built.
