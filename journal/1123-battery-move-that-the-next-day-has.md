# 1123: A battery's move was refused although the final next day had it

**Found.** A model tester of entries 0920-0931. Tomorrow's plans dropped a night charge from the grid. Today's revision, which charged at 21:00 instead, got 400.

**Cause.** `FinalNightCheck` compared a battery only with today's instruction.

**Fix.** The move is accepted if the next day's setpoints have the same change in each slot after midnight.

**Not chosen.** Comparing only the energy with the next day would accept every move if that day has no battery setpoints.

**Cost.** Beside a final next day, each candidate's check parses two more payloads.

**Test.** `RollingPlansTest.aBatteryChargeLeavesAFinalNightOnceThatDayHasRemovedIt`.
