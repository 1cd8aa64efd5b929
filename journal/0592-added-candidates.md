# 0592: Added candidates did not resume the search (C1)

**Found by** a model tester of histories.

**How it showed.** 300 of 600 homes ended an opt-out after convergence. The run ended `optimal` at twice the achievable peak, with a false bound or proof.

**Cause.** The coordinator noticed new plans only by an offset or a stale shift. New candidates cause neither.

**Fix.** A member's announcement counts the changes of its plans after round 0, and a relay forwards an announcement whose count or key differs. A change or a restart
voids the bound, the proofs and `optimal`, also the bound that the last round would keep, and counts as a return.

**Options.** `RelayReply.requestingAgents` was not used: a host sends no request if a poll arrives within 20 ms, and a relay's reply can be lost.
The counter tells the operator only that a home has submitted, as the request does.

**Test.** `ClaimCoverageTest.addedCandidatesResumeAStoppedSearch` fails at 25b67d8. Both scripts hold. The simulator's new invariant `CLAIMED` compares final claims with the real plans.

**Cost.** See 0604.
