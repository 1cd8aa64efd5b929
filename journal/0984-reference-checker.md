# 0984: The simulator accepted wrong references

**Found by** a model reviewer of the changed tests. The checker took any submitted plan as the reference of any plan set, and copied the lookahead from the agent's own answer.

**Fix.** `ReferenceChecker` requires the default plan of the set that the token names, minus at most one shift of each other version, in every unfrozen slot of the horizon. The expected total follows from that and the submitted candidate.
The local costs of such a home still come from its reader.

**Test.** `ReferenceCheckerTest`.
