# The next baseline kept an amendment's moves (W10)

**Found by** a model tester.

**Symptom.** The next date's baseline was 444 kW off after an amendment whose update raised the cost.

**Cause.** Moves were measured from round 0. Such an amendment's round 0 is its first optimized total.

**Fix.** The ledger keeps the inherited totals of such a run, which costs one more total per zone. Rolling amendments keep none. Runs of earlier releases keep their figures.

**Test.** `BaselinesTest.subtractsWhatTheFirstRoundOfAnAmendmentHasMoved`.
