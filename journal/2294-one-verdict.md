# 2294: `--only-if-met` committed and exited with 3 (Q5)

**Found by** a model tester. The result missed a limit in an elapsed slot. The reduction was committed, the command exited with 3, and a retry reduced twice.

**Cause.** The condition and the nodes judged the unfrozen slots, and the run's `limit_violations` all slots.

**Fix.** `Shortfall` selects the violations for the condition and for the run's view, from which the exit status, the page and the metric follow. Frozen slots get the warning `frozen_limits_not_met`. A round still lists every slot.

**Test.** `AmendmentRoutesTest.aLimitThatIsMissedOnlyInFrozenSlotsCountsAsMet`. No cost.
