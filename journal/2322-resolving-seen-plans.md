# 2322: A home's CPU time grew with the cube of the date's amendments (X4)

A model tester saw 0.2 s per amendment grow to 7 s by 15:00, with new plans every 15 minutes.

**Cause.** For every candidate whose novelty it needed, a member resolved every seen token, each by hashing every candidate of every stored submission under every splice.

**Fix.** A member resolves all its seen digests once per run, in one search. Submissions and splices are both in order of time, so the pairs that were used form a path, which `PlanSearch` follows from each match.
A cache across runs was rejected: a restart would still need the search, and a host of stand-ins would hold every seen plan.

@X4@

**Test.** `PlanSearchTest`.

## A selection named a plan that was not counted (RANDOM_DATE 3603597)

The home had lost its counted submission. Its next one differed only in slots that a later run froze, so that run's splice gave the digest, and the query for the earlier run named the new candidate.
Such a match now gives only the counted values. The seed passed with this change alone; later changes have shifted it, so `PlanSearchTest` has the case.
