# A11 again: an outage past two cutoffs

**Found by** a model tester of the core. An amendment had moved load past midnight, and the ledger was down until the next day's cutoff had passed too. That day listed 150 homes as `selected`, of which 36 followed other values.

**Cause.** Homes report their carry-overs once the amendment is final, and the next day became final at the same moment.

**Fix.** The next day cannot count them, since its cutoff has passed, and the homes already follow the amendment. So the ledger lists as `waiting` each home whose token the earlier run has changed,
if that run changed the lookahead's total. The run then has `offset_count` and the warning whose next step, an amendment, counts them. That equals the outcome without an outage.

**Test.** `LateCarryOverTest`, which fails without the fix, in both orders of the final entries.

**Cost.** Tokens do not show who has moved, so the list also has homes that kept their plans.
