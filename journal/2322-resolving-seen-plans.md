# 2322: A home's CPU time grew with the cube of the date's amendments (X4)

A model tester saw 0.2 s per amendment grow to 7 s by 15:00, with new plans every 15 minutes.

**Cause.** For every candidate whose novelty it needed, a member resolved every seen token, each by hashing every candidate of every stored submission under every splice.

**Fix.** A member resolves all its seen digests once per run, in one search. Submissions and splices are both in order of time, so the pairs that were used form a path, which `PlanSearch` follows from each match.
A cache across runs was rejected: a restart would still need the search, and a host of stand-ins would hold every seen plan.

**Measured** with four homes of 64 candidates, `min_movers` 2 and overloaded cores, twice: 0.2-0.4 s until 12:40, and 0.7 s at 13:53 in the first run.
The second went on: 0.5 s at 15:00, 1.2 s at 17:40 and about 3 s from 21:00. It also had two amendments of 5 and 26 s that are not traced, the second with a home offline.
So the stall is gone, but the 96th amendment is not within twice the first. From about noon, four homes are too few for a split and wait, and the host searches again for their ever older counted plan at each read of the instruction.
The search now tries diagonals first, which that case follows; its gain is not measured. A cache of the round in force would end the repetition.

**Test.** `PlanSearchTest`.

## A selection named a plan that was not counted (RANDOM_DATE 3603597)

The home had lost its counted submission. Its next one differed only in slots that a later run froze, so that run's splice gave the digest, and the query for the earlier run named the new candidate.
Such a match now gives only the counted values. The seed passed with this change alone; later changes have shifted it, so `PlanSearchTest` has the case.
