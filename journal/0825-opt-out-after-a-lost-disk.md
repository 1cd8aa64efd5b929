# The page hid an opt-out after a lost disk

**Found by** a model tester of the clients, in Chromium. A host followed the ledger's backup. It stored an opt-out, but the page returned to "Take part", and the next submission was reduced to its default plan.

**Cause.** The page took the opt-out from the day's stored plans, which a backup lacks.

**Fix.** Without plans it reads `opt-out/DATE`. It says that the opt-out has no effect until the plans are sent again; the usual sentences would have called it counted.

**Test.** `HouseholdWordingIT.optOutAfterALostDiskIsShownAsAwaitingThePlans`, which failed before. **Cost:** one request per poll on such a day.
