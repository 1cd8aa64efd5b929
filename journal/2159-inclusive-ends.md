# 2159: Rows that end at 00:59 (T4)

**Found by** a model tester. Hourly rows from 00:00 to 00:59 lost every fourth slot, and their power was 1.7% too high.

**Cause.** The end was read as exclusive.

**Fix.** If all ends are in the last minute or second of a step, they are extended. A refusal was the plan, but such a file has one reading. Any other gap of up to a minute between longer rows is refused.

**Test.** `ReadingsFileTest.readsInclusiveEndsAsWholeSteps`.
