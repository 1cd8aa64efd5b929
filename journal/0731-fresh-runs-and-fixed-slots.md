# W11: `--fresh` changed slots that it reported as frozen

**Found by** a model tester of the ledger's fixes, as a lead.

**Cause.** A fresh run of enrolled homes drops every shift. Since journal 0661 it also inherits the freeze of outdated slots. Hosts then keep those slots, while the total
returns to the anchors there. Without that freeze, hosts rewrote elapsed slots, so a car that had charged at night was told to charge again. It also ignored that the
next day's result counts the load after midnight.

**Fix.** The ledger refuses such a run if it would change a slot that must stay. An amendment can set every option that a fresh run can.
Dropping shifts only in the unfrozen slots is impossible: a token names a whole plan, and the rest of the default plan does not fit the start of another.
Turning the request into an amendment would silently do something else than it asks.

**Open.** A model tester found that the check holds only at the opening: the next day can get its result meanwhile, and an outage can delay the final entry into the delivery day.
Both need a way to end a run without replacing or hiding the result. `FreshRunTest` has them as expected failures.

**Not changed.** With only stand-ins, or without a result, a fresh run has no frozen slots and plans the whole day, as documented.

**Tests.** `FreshRunTest`; its four refusals failed before. `ContinuedRunTest.keepsSlotsFrozenOnlyIfTheyLackARevision` asserted the wrong freeze, and now expects the refusal.

**Cost.** Those requests get 409. So the tester's script for A5 with `--fresh` now stops in its set-up.
