# 0794: Opt-outs that could not be revealed kept every revision out

**Found by** a model tester of the core.

**How it showed.** 40 of 60 shifted homes opted out, and 180 others raised their forecast. Amendments counted neither.

**Cause.** The total with the opt-outs is within 20 homes of round 0, so the guard withholds it. The batch could be committed only with those shifts, which journal 0590 needed against double counting.

**Fix.** Since journal 0790 no offset repeats a shift. If an amendment's search stops at shifts that cannot be revealed, its first round has the batch with the inherited shifts.

**Open.** Fewer than `min_movers` opt-outs are not counted beside a batch, since they are moves. As offsets they would bypass the sketches. As both, a batch and a move could each remove the shift. Neither was built.

**Tests.** `SubtractionTest.optOutsThatCannotBeRevealedKeepNoBatchOut`, and `RevisedShiftTest.aBatchCountsAFewOptOuts`, an expected failure.
