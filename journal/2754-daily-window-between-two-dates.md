# 2754: A daily window between two dates was stored for the whole day

**Found** by a model tester. `valid from,valid until,from,to` with 1 January, 31 March, 16:00 and 19:00 limited all 96 slots. A column `reduction (kW)` was stored as an absolute limit.

**Cause.** Each date column was joined to its time column, which gave one period of three months. A header with a unit was not read further.

**Fix.** Both readings of such a row are in use, so a period of over a day from separate date columns is refused, unless it is of whole days, where they agree. The message gives the form for each.
A limit whose header names a difference needs its `--*-column` option. That list of words cannot be complete; requiring known words would refuse every `school (kW)`.

**Tests.** `AmbiguousCurveTest.refusesAWindowThatMayRecurBetweenTwoDates` and `refusesALimitThatIsRelativeToTheLoad` failed before, in all ten cases. **Cost:** one comparison per row; not timed.
