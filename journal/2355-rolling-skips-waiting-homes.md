# The schedule stopped amending for waiting homes (W7)

**Found by** a model tester.

**Symptom.** After a rolling amendment had left 40 homes waiting, neither their return nor new plans opened another.

**Cause.** The trigger needed a home that had not been waiting before.

**Fix.** Each home makes one statement when a run closes. A further one, a different one, or one from a home that the run did not reach is a change, and opens an amendment if enough can update.

**Test.** `AmendmentRoutesTest.amendsAgainForWaitingHomesOnceOneHasRevisedOrReconnected`.
