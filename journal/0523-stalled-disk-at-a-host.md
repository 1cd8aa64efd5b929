# 0523: A stalled disk hides no result

**Found.** A model tester of the clients. While every fsync blocked, a connected home kept its default plan, and `/health` was ok.

**Cause.** A round became visible only when its write returned.

**Fix.** `BoundedSync` waits 5 s once. The host then serves from memory and reports that, as with a full disk.

**Test.** `BoundedSyncTest`.
