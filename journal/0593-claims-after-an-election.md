# 0593: A proof outlived an election (C15)

**Found by** a model tester of histories.

**How it showed.** 300 homes returned while the ledger elected a leader, or 1.2 s before the close. The final run kept the proof that had taken them as fixed.

**Cause.** Only the coordinator knew who was absent, and it told one root of a return once. A stopped search without time ignored returns.

**Fix.** A new root keeps no claim of the checkpoint, and probes a stopped search. A return always voids the proofs, and `limit_infeasible` is reported only with one.

**Tests.** `ClaimCoverageTest.homesThatReturnDuringAnElectionVoidAProofAndMeetTheLimit` and `SearchLoopTest.aReturnAfterTheDeadlineVoidsAProof` fail at 25b67d8. The election script held twice. With `late`, it held once and failed once.

**Cost.** A change of the root gives a stopped search a new `max_iterations`.

**Open.** A return that no root hears of before the close still leaves the proof; an idle root polls once per second. We infer that this caused the failure with `late`.
See `homesThatReturnJustBeforeTheCloseVoidAProof`. A proof that stated its count of homes could be compared with the final attendance.
