# 2771: An amendment missed the last homes to reconnect

A model tester restarted the only replica as a rolling amendment opened. Its update counted 32-49 of 60 revised homes, and the rest were too few for another.

**Cause.** The gate of an amendment did not await returning homes. An earlier change postpones it while over a tenth are absent, and the tester's script then passed on 3 of 3 dates.
With fewer absent at the root's first decision, the gate still closed at once: 5 homes kept waiting in the simulator.

**Fix.** For 8 s after a replica becomes the leader or loses a gateway, it tells the root so. An amendment with waiting homes then awaits any absent ones, until none has returned for 3 s.

**Rejected.** Awaiting the homes that the ledger knows to wait. It misses those that revised during the outage, and one that stays offline would delay every amendment by 3 s.

**Cost.** At least 3 s for an amendment that opens in those 8 s while a home is offline.

**Test.** `RollingAmendmentTest.awaitsTheLastHomesToReconnectAfterALedgerRestart`.
