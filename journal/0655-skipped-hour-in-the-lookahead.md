# C16: the lookahead lost the hour that the day skips

**Found by** a model tester of the results: 349 kW at 02:00 after the spring clock-change day, under a scheduled limit of 150 kW.

**Cause.** The 24-hour curve was mapped to the day's 23 hours, and the lookahead repeated those. A file without dates in `run` or
`inputs set` had the same fault.

**Fix.** On such a day, both map the curve to the longest horizon through `Horizon.streamWallClockSlots`.

**Tests.** `limitsTheHourOfTheLookaheadThatTheDaySkips` in `DailyScheduleTest` and `CurveSelectionTest`; both failed before.
