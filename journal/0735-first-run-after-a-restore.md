# A first run after a restore omitted load that was still to come

**Found by** a model tester of the operator's tools. 120 homes had moved a load from 07:00 to 18:00 in a lost run. The repeat at 12:00 published 43 kW after 18:00, for 403 kW instructed.

**Cause.** Round 0 counted default plans that the elapsed slots ruled out. The plans that the homes could follow cost more, and only an amendment's first round may raise the cost.

**Fix.** In round 0 of a run with frozen slots, a home sends the nearest plan that it can follow. That also makes the frozen slots right, which permitting a higher
cost later would not. Such a round 0 is not the sum of the anchors, so the ledger stores none, and refuses `--fresh` for that date.

**Limit.** A home still joins at its default plan if the other plan changes the lookahead and its default plan does not, because the batch might not hide that.
A model tester found that the first version of this check excluded every short plan under prices. It is `waiting`.

**Test.** `LostRunTest.countsTheLoadThatALostRunHasMovedOutOfElapsedSlots`, which failed before.

**Cost.** The day's baseline includes those shifts, so its savings are understated.
