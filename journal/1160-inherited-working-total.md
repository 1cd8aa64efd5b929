# 1160: `RANDOM_GRID` 980123 was a defect of the audit

**Found by** a sweep of the simulator (1002).

**How it showed.** The first working total of the third run and round 2 of the second differed in the unfrozen slots of two homes, with `min_movers` 3.

**Cause.** I printed every home's load. That working total is the second run's result, which differs from round 2 in three homes. The third run freezes one more slot, in which alone one of them differs.
The audit skips a total that only repeats its base's result, since both totals were public before the new boundary existed. It did not recognize this one.
Six homes had revised while slot 0 was frozen, and `TotalLog` resolves a polled token without the earlier tokens, so it had their new default plans in slot 0, 1-3 W lower. No total or signal has those values.

**Fix.** `TotalPair.isInherited` compares a working total only in its unfrozen slots. A published total is still compared whole. The product and its timing are unchanged.

**Test.** `ScenarioTest.aWorkingTotalAndAnEarlierRunDifferInMinMoversHomes` was an expected failure.
