# 3180: The liveness checkers lacked the limit on joins

**Found** by three seeds of `RANDOM_ENROLLED`, all with k = 2 or 3. A third run never opened an update (29012) or had no round (9512087), and a second run had no round (9520146).

**Cause.** A home joins 1 + k/2 times per date unless its plans are novel ([2500](2500-budget-per-slot.md), rule 4), which is twice with such a k. ef238223 has the same rule.
`WaitingChecker` counted only repeated plans, and `LivenessChecker` knew no budget. In 9520146 a power loss took the root and all deputies, so round 0 was recorded twice. The operator may have both totals, so both are joins.

**Wrong guesses.** That the overlapped update had lost its count of waiting homes: they stated that they were over their budget. That a run has at most one join per home.

**Fix.** Both checkers count a home's joins in their own record of the seen totals. They still require every home that has a join left, or novel plans.

**What users meet.** With k = 2 or 3, a third fresh run of unchanged plans counts no home, and so does a second after a lost round 0. With the default k it takes 17 joins.

**Tests.** `ChangeBudgetUseTest.onlyHomesWithJoinsLeftRepeatTheirPlansInAFreshRun` and `aFreshRunHasNoRoundIfTheHomesHaveUsedTheirJoins`.

`RANDOM_ENROLLED` 9400008 lacked readings at 419ed00d. Of its 16 homes, 15 were within their budget, one too few for a split. That product passes with the `DeliveryChecker` of [3055](3055-frozen-morning-of-a-late-join.md).
