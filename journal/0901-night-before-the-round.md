# 0901: A final instruction changed without an event

**Found.** Seed 5084 of the random histories. A first run on the delivery day, before a final next day, selected 13:00. Two hours later the instruction charged after midnight.

**Cause.** Such a round keeps the night of the instruction before it, which was derived from all slots that had elapsed by the read.
Once the default plan's load had passed, that gave another plan, with another night.

**Fix.** `findLoadBefore` uses only the slots that were fixed when the round came into force. It costs nothing.

Seed 8657 with new forecasts showed the same kind: the earlier round was derived with reserved plans that it had skipped. A selection that is being served now needs no such derivation.

**Test.** `ElapsedSlotsTest.aSelectionBeforeAFinalDayOutlastsTheLoadOfTheDefaultPlan`.
