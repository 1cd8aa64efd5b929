# 0596: Bounds and proofs were computed from estimates (C4)

**Found by** a model tester of results.

**How it showed.** With 20 late homes, a feasible limit was proved infeasible, and the bound was 18% above the peak of the instructions.

**Cause.** The total lacks the unopened offsets, and a revised home's regret refers to another shift than the counted one.

**Fix.** While a connected home has an offset or a stale shift, the root claims no bound, no proof and no `optimal`. A violated limit is then searched for until the iterations run out.

**Options.** None was built.

| option | why not |
| --- | --- |
| The home adds `w . offset` to its regret | With one such home in a cohort, the collector gets an equation for its offset in every iteration |
| It adds a rounded bound on its offset | The published bound would show the size of a known home's offset |
| The root subtracts the public power limits | A stand-in's limit can be 1 GW, and 20 limits of 17 kW are half of the peak of 600 homes |

**Test.** `ClaimCoverageTest.estimatesYieldNeitherAProofNorABoundAboveAFeasiblePeak` fails at 25b67d8. Both scripts hold. `EstimatedHomesIT.qualifiesTheBound` required the false bound, and now requires its withdrawal.

**Cost.** One late or revising home leaves a run without a certified gap. Of six field runs, six had a bound before and two have one now (0604).
