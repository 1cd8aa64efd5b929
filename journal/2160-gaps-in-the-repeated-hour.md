# 2160: A missing row in the repeated hour (T5)

**Found by** a model tester. With 02:15 missing in the first pass, the second pass's reading took its place.

**Cause.** The first occurrence of a local time was always the earlier one.

**Fix.** In readings, all rows after the clock has gone back are of the second pass. If the order does not show that, the file is refused, unless it ends in that hour.

**Test.** `ReadingsFileTest.missingRowsInTheRepeatedHourMoveNoReading` tries all 256 sets of missing rows.
