# 1102: `BATCH_LEADER` could miss its batch (T3)

**Found by** the sweep of journal 0432, once, on seed 4321.

**Cause**, from reading. The scenario let a tenth of the agents return at once, and then polled for a positive `offset_count`. That is monitoring data, which is published at intervals, and the root can open and commit the batch between two of them.
The scenario then timed out before its first fault.

**Fix.** Twenty of those agents return first. They are too few for a batch, so the count stays positive until the others return. The kills and the final check are the same.

To accept a counted batch in place of the offsets would pass without a fault.

**Test.** The scenario itself. The race was not reproduced.
