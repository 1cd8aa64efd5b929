# 0700: Padding took a payload past its limit

**Found.** A model tester of the host's fixes. At 23:00, 256 plans with 400 `P_` series each exhausted a 64 MB heap.

**Cause.** `Setpoints.fillPayload` padded each series from midnight after the size check.

**Fix.** The limit also applies to the padded form, which is the one that is stored and returned.

**Cost.** A late plan whose payload was just below 12 KiB can now get 400.

**Test.** `RevisedSetpointsTest.theStoredPayloadOfALatePlanHasABoundedSize`.
