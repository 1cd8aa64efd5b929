# A first run was frozen by a next day that could have waited

**Found by** a model tester of the fix in journal 0942, who got 360 kW under a cap of 115 kW beside a run for the next day that had no plans and started a day later.

**Cause.** Every run that ends at convergence may close first, and the only remedy for a first run without a round was to freeze it.

**Fix.** Once the first run has a lookahead, the next day's run opens again with a fixed start, a join period after the first's cutoff. That is the delay of journal 0942, and is lifted in the same way.
It requires that the next day has released no batch, and keeps its own start or half of its window. That condition only gets easier with time, so a later check of a delayed run cannot freeze the first. Otherwise the first run is frozen, as before.

| option, reasoned about only | why not |
| --- | --- |
| Undo journal 0942 | The next day's total would silently lack the moved load again |
| Delay when the first run opens | Runs without long plans would wait for no reason |
| Delay for amendments too | They are not the regression, and a frozen amendment keeps an optimized night |

**Tests.** `NextDayGuardTest.freezesNoFirstRunForANextDayThatCouldWait` was an expected failure. `postponesANextDayThatCanWaitUntilAFirstRunIsFinal` failed before; `freezesAFirstRunIfTheNextDayCannotWait` shows the other branch.

**Cost.** The delayed run no longer starts before its `start_at` when all homes are ready.
