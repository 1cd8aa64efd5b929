# 0760: A proof outlived a return just before the close (C15)

**Found by** a model tester of histories.

**How it showed.** 300 of 600 homes returned 1.2 s before the close. The final run listed 600 homes as `selected`, beside a proof that had taken 300 as fixed.

**Cause.** The statuses and the claims reach the ledger on different paths. The coordinator records a reconnection by itself. Withdrawing a claim
takes a roll call, the home's answer, a decision of the root and a round.

**Fix.** Each attendance update states whether a home has returned or changed its plans since the root decided on the latest round, by identity and not by count.
A final run with that flag reports no proof and no `optimal`. A new leader sets it until it has committed a round. One update is due at the close.
The state machine is unchanged, and stored runs lack the flag.

| option | why not |
| --- | --- |
| Compare the proof's count of homes with the final attendance | Homes that leave would hide homes that return |
| Take a host's backup after the close as a return | A stand-in host also backs up its crashed agents. And a home that returns after the close could not have moved |
| No proof while any home is offline | With 2% offline, no run would have one |

**Tests.** `ClaimCoverageTest.homesThatReturnJustBeforeTheCloseVoidAProof` fails at 1bc40616. Its hosts now reconnect 200 ms before the close and answer late.
`aProofStaysIfTheRunListsItsFixedHomesAsOffline` is the control.

**A second cause, found by a model reviewer of that test.** Its earlier form restarts agents on a connected host, and still failed 200 ms before the close: a silent member is polled only once per second.
In the last 2 s, an idle root now holds awaited roll calls at shrinking intervals while a joined home is absent. `agentsThatRestartOnAConnectedHostVoidAProof` has that form.

**Left.** A return after the last roll call keeps the proof, and the run lists those homes as `offline`. `agentsThatRestartInTheLastMillisecondVoidAProof` is the expected failure.

**Cost.** One more attendance update, and some roll calls of the absent homes in the last 2 s.
