# Retention erased a reduction's figures

**Found by** a model tester.

**Symptom.** After seven days, a reduction that had amended a rolling amendment had no `amends` and no `amended_load`.

**Cause.** Retention kept only the bases of results.

**Fix.** It keeps the base of every run that it keeps for good, without its selections.

**Test.** `AmendmentRoutesTest.retentionKeepsTheRollingAmendmentThatAReductionHasAmended`.
