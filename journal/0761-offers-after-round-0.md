# 0761: A home that left right after round 0 was listed as waiting

**Found by** the control test of 0760.

**How it showed.** 300 homes were in round 0 and disconnected before the next poll. The final run listed them as `waiting`, and so as estimates, instead of `offline`.

**Cause.** The root's batch count omits round 0, so the coordinator took round 0 as a subtracted batch. Every home then had an offer again until its next answer, and
`BatchGate` remembered all of them as subtracted.

**Fix.** Nothing is subtracted before round 0 exists.

**Test.** `ClaimCoverageTest.aProofStaysIfTheRunListsItsFixedHomesAsOffline` counted 0 offline homes without the fix.
