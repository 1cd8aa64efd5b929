# 1214: A batch omitted a few late long plans (rest of 0620)

**Found by** a model author of expected failures (journal 1202).

**How it showed.** 5 of 60 late homes had plans past midnight. The batch left them out, so their delivery day stayed an estimate too.

**Cause.** Only round 0 asked for offers without the lookahead. After it, the same field of a poll restricts moves.

**Fix.** `Poll.dayOnlyZones` applies to the first offer of a home in any round. After round 0 it has a zone only if that has `min_movers` offers, of which a late one and fewer than `min_movers` change the lookahead.
The home then offers its lookahead alone, as after round 0.

| option | result |
| --- | --- |
| Set the zone, and plan the batch from the recorded offers | Built. The test still failed, because the batch's poll is the first that changes those offers |
| Set it whenever too few offers change the lookahead | Built, and passed 200 seeds. But the first late home of a fleet with only long plans would make the coordinator poll everyone |

**Limits.** A revision is still omitted whole if too few change the lookahead. So is a late plan while the zone has offers that repeat a lost batch, since a recorded omission would block the date's later lookaheads. The homes stay `waiting` for their lookahead.

**Test.** `LateLongPlanTest`, whose first case failed before. **Cost:** one more field in a poll, and a poll of all members when the set of zones changes.

**Undone.** Four cases of `LookaheadPrivacyTest.lateLongPlansAreOpenedOnlyTogetherAndKeepNoOtherHomeOut` failed, since that test requires those homes to stay out of the batch. The fix opens their delivery day by design, and no leak was shown.
But it would have replaced a check of privacy without a tester's or reviewer's examination. `anAmendmentCountsTheDeliveryDayOfAFewLongPlans` is an expected failure again, and stands for revisions too.
