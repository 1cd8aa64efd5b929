# The repeat of a run that nobody joined had no lookahead

**Found by** a model tester of the core. After an outage of all hosts, the recommended repeat discarded every overnight plan: a peak of 403 kW instead of 225 kW,
and a false proof that a cap was infeasible.

**Cause.** Round 0 decides on the lookahead. A run without homes never does, and its amendment inherited that.

**Fix.** Such a result is no base. Its repeat inherits the settings and is a first run. Always including the lookahead in that amendment would have
imposed it on rosters with too few long plans.

**Test.** `RunHistoryTest.letsTheRepeatOfARunThatNobodyJoinedIncludeTheLookahead`. Four tests of the routes amended a result without homes; they now set its horizon first.

**Cost.** The repeat has no `amends`, and its frozen slots hold the default plans instead of the earlier standard profiles.
