# 0901: A final instruction changed without an event

**Found.** Seed 5084 of the random histories. A first run on the delivery day, before a final next day, selected 13:00. Two hours later the instruction charged after midnight.

**Cause.** Such a round keeps the night of the instruction before it, which was derived from all slots that had elapsed by the read.
Once the default plan's load had passed, that gave another plan, with another night.

**Fix.** `findLoadBefore` uses only the slots that were fixed when the round came into force. It costs nothing.

**Test.** `ElapsedSlotsTest.aSelectionBeforeAFinalDayOutlastsTheLoadOfTheDefaultPlan`.
