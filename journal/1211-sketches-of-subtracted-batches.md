# 1211: The guard forgot a subtracted batch (rest of 0980)

**Found by** a model author of expected failures (journal 1202).

**How it showed.** 59 of the 60 homes of a subtracted batch undid their offsets in two moves. The total plus the batch's sum gave the last home's revision, also without a fault.

**Cause.** Only `RoundSelector.batchTotals` had the batch. A reload of the baseline, a new root and a later batch each replace that.

**Fix.** `StoreBatches` carries the load sketch of every subtracted batch, and `LoadGuard` checks each total with each of them. The ledger's stored sums would not do, because they omit batches of twice `min_movers` or more.

**Limits.** A run keeps 16 sketches, and adds one at a time. An amendment starts without them, since it adds the waiting offsets first. A batch whose root fails before it is committed or subtracted is recorded only if it is opened again.

**Test.** `SubtractedBatchTest`, in which two cases failed before.

**Cost.** A ledger entry for each subtraction of a large batch, and up to 192 bytes per zone and batch. A withheld total leaves the homes that moved at their estimates.
