# 1210: Round 0 omitted a served load past midnight (rest of 0735)

**Found by** a model reviewer of the journals, as the limit of journal 0735.

**How it showed.** A lost run had moved every home's load from 07:00 to 02:00 of the next day. The repeat at noon counted none of it there.

**Cause.** An offer stated a change of the lookahead only for the default plan. The batch could thus not know whether it hid that of the served plan, and the home joined at its default plan.

**Fix.** Such an offer has `SHIFTS_LOOKAHEAD`, and counts as a change of the lookahead. If the zone has too few of those, the home joins at its default plan as before.

Treating the two kinds of change alike would leak: a lost batch had the default plans, so leaving out `min_movers` shifts does not distinguish a batch from it. `BatchRule` therefore leaves out
changes of default plans first, and counts those outside plus the shifts inside. A released offer without a shift never gains one, because its recorded traits would be stale.

**Limit.** With fewer than `min_movers` such homes, or twice that after a lost batch, their loads stay out of the total, since the lookahead would show them. Their status is `waiting`. The run's `waiting_count` has only homes with an offset.

**Tests.** `ServedPlanCountTest`, whose first run failed before, and `BatchRuleTest.shiftsThatAreLeftOutHideNoLookaheadFromAnUnrecordedBatch`.

**Cost.** Round 0 takes one more attempt in a zone with too few such homes.
