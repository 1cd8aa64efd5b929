# A converged run of an earlier release had the stop reason `deadline`

**Found by** a model tester of the operator's tools.

**Cause.** A missing stop report meant `deadline`, but no round of ledger format 4 has one.

**Fix.** The reason is null for a run that has iterated and has only that format's health report.

**Test.** `RunStatusTest`.
