# 0701: A rolling plan's series was read from midnight

**Found.** A model tester of the host's fixes. `charger_amps` of a 24-hour plan from 14:00 applied 14 hours early.

**Cause.** A new name without `P_` was not padded, but its length still made it a series.

**Fix.** Every array that is long enough to be a series is aligned. Slots without a value hold `null`, since 0 would be a temperature.

**Not chosen.** Aligning shorter arrays too would shift 24 hourly prices in a plan from 18:00. They remain plain payload.

**Test.** `RevisedSetpointsTest.aRollingSeriesAppliesOnlyInTheSubmittedSlots` and `aNewSeriesHasNoValueBeforeItsPlanStarts`.
