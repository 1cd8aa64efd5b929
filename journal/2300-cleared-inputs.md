# 2300: The scheduled run kept cleared inputs

**Found by** a model tester. After a run by hand, `inputs clear` succeeded, but the scheduled run still used the cleared prices and limit.

**Cause.** That run amends the result, and inherits whatever the schedule and the inputs omit.

**Fix.** If the date has a result, clearing replaces each input that the schedule does not set by its default: the cost `peak`, or an empty limit. `inputs show` lists them.
A 409 would have refused a sensible request, and a marker for "cleared" would have been lost at the next `inputs set`. Caps stay.

**Test.** `AmendmentRoutesTest.theScheduledRunDoesNotInheritClearedInputs`. No cost.
