# 2472: An outage during a rolling amendment ended the retries for its waiting homes

Found by a model tester.

- **Symptom:** The ledger failed between an amendment's first poll and its first round, and returned after the cutoff. 60 connected homes kept waiting, and no further amendment opened.
- **Cause:** Each rolling amendment counted as an attempt. The homes were in contact at its last poll, so their first statements showed no change.
- **Fix:** If a run reaches its cutoff before its root commits a round, each statement counts as a reconnection. No stored state changes.
- **Test:** `AmendmentRoutesTest.amendsAgainForWaitingHomesIfTheCutoffHasPassedBeforeTheFirstRound` failed before.
- **Changed test:** `amendsAgainForWaitingHomesOnceOneHasRevisedOrReconnected` modeled a completed amendment by one that expired without a round, which is this bug's history. It now commits a round, and has the same assertions.
- **Cost:** One more amendment after such an outage. Not timed.
