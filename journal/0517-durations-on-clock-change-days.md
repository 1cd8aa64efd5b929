# 0517: Durations on clock-change days (F4, E9)

**Found.** Model testers of the household interfaces and of inputs. The body of `GET plans`, `P1D` after the transition, and `P1D` where the
transition skips midnight were refused. The year -999999999 gave 500.

**Cause.** Every duration of 24 hours was refused on such a day, and `P1D` from 01:00 ended at 01:00.

**Fix.** 24 hours are refused only before the transition. `P1D` from the start of a day ends with it. `GET plans` writes 24 hours as `P1DT1H`. Dates
need a year from 1 to 9999.

**Not chosen.** Reading every `P1DT12H` as a calendar day would break programs that mean 36 hours. That reading applies only where the steps would
otherwise not divide an hour.

**Test.** `InstructionRoutesTest.aClockChangeDayAcceptsItsStoredPlansAndARollingDay`, `JsonPlansTest.acceptsACalendarDayWhoseMidnightIsSkipped`,
`RevisedPlansTest.theScheduleRefusesAnInvalidQuery`.
