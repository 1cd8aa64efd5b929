# C7: a batch that did not fit kept later homes out

**Found by** the review in journal 0430. 150 costly late homes kept out 40 without load.

**Cause.** Each batch took all waiting offsets, and the root subtracts a batch whole.

**Fix.** If a batch with earlier subtracted homes is subtracted too, the coordinator offers its new members alone, and the root opens those at once. Opening the new
members first would lower the committed cost, and lose the cases in which both fit together.

**Open: a small group that loses a home.** After the sum of 48 offsets is opened, that of 47 reveals the other. The only private way to count them is to add the
stored sum again. That needs the sum and its tokens in the ledger, and tokens that are valid in a later run with more frozen slots. It was not built.

**Tests.** `LateAdmissionTest` has its assertion back, and its script holds. `RepeatedBatchTest` shows the open part. **Cost:** at most one more batch per fixed time.
