# 0171: Messages without authority

**Problem.** At 20637b5 any host could read a home or finalize any total. A scratch test on a clone of that commit, with
200 simulated single-agent hosts and `min_movers` 32, reproduced both:

- A2: host 100 named itself root in a `Scope` of epoch 99, polled one member of cohort 0, and sent both holders a list of
  that member. It opened 269, 230, 556, 752, 682, 774, 1532, 464 W: the default plan, exactly.
- A3: it sent `ClaimEpoch`, a `CommitRound` of zeros and `FinalizeRun`. The run was final with a peak of 0 instead of 155,613 W.

**Test.** `AuthorityTest` enumerates the sealed interfaces by reflection. Random field values would be refused as an
unknown run before any sender check, so the samples reuse the latest real ids, epochs and grants. Two injected defects, an
unchecked response sender and an unchecked command sender, show that it notices. `HolderTest` sends A2's list directly.

No message type got through. One field did: `RoleResponse.faultyAgents` let a single role exclude its senders (0172).

Left: in a run that ends at convergence, the root's word that it has converged is accepted.
