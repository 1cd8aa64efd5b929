# 2293: A run for yesterday rewrote elapsed slots (W2)

**Found by** two model testers. `run --date YESTERDAY` replaced the result that enrolled homes had followed, and moved charges that had already happened.

**Cause.** A run of a past date is fresh, and a fresh run had no frozen slots. Admission protected a result only until its day ended, and a date without a result not at all. `--fresh` on a day without a result had the same fault.

**Fix.** With enrolled homes, a fresh run freezes the slots that begin before its cutoff, like any other, and gets 409 if that leaves none.

**Tests.** `AmendmentRoutesTest.refusesARunOfEnrolledHomesForThePastDate` and `aFreshFirstRunFreezesTheElapsedSlotsOfEnrolledHomes`. No cost.
