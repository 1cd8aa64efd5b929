# C7: a small group that lost a home was never counted

**Found by** the review in journal 0430; the rest of journal 0625. A batch of 48 revisions was subtracted, one home went offline, and no amendment counted the other 47.

**Cause.** The sum of 47 would reveal the last one. The only private way to count them is to add the known sum again.

**Fix.** The coordinator stores each zone's subtracted batch below twice `min_movers` in the ledger: its sum, and each member's old and new anchor. In an amendment without a round,
if over half of the members still make the same offer and are in no batch, it has the ledger add the sum to the inherited total, and starts a new epoch. The root needs no change.
No checksum is stored, because the ledger derives the blinding from the total and the tokens.

| option, reasoned about only | why not |
| --- | --- |
| The ledger adds it when an amendment opens | It does not know the offers. If 47 homes have taken the revision back, it makes 47 estimates out of one |
| The root adds it | It needs a task for a sum without pools. Its gain is that the same run could count the batch |

**A bug of the fix.** A model tester had 15 of 40 homes withdraw the outliers that made the batch unfit. The amendment counted them: 238 kW for a real 193 kW.
A batch is now added only if no member is known to have withdrawn or replaced its offer. `addsNoStoredBatchThatOneHomeHasTakenBack` failed before.

**Open.** The others of such a batch stay estimates. A batch that is lost with its root, or still waits at the close, is not stored. Nor can homes take back a committed batch that a few keep.

**Tests.** `RepeatedBatchTest`: the former expected failure, frozen slots, and a batch that most homes have taken back.

**Cost.** One log entry per such subtraction, at most four stored batches per zone, and one change of the root per added batch. The absent home is counted at its new anchor and old shift.
