# 0607: Open items and restored checks of the search (C12, C14, T1, T3, leads)

| item | state |
| --- | --- |
| C12: a whole pool stays behind near an earlier result | Not attempted. The root can only drop opened sums. A fix needs a move probability in `ChoiceRule`, so that about twice `min_movers` homes hold still. Expected failure in `RevisedShiftTest` |
| C14: many homes move for under 1% of the peak | Not built. A minimum gain of 1% for an amendment's first round would do it, but can leave a gap of several percent after homes return. Expected failure in `SearchQualityTest` |
| T3: `oneRevisionDoesNotDisturbAResultThatMeetsItsCap` | Unchanged. It is deterministic and passes, but no rule guarantees it while C14 is open |
| T1: two checks of bounds | Written anew in `SearchLoopTest`: coverage does not decay in small steps, and an undercut bound is discarded |
| T1: under 75 polls for 4,096 homes | Restored as an expected failure in `SearchModelTest`; the search takes 117 |
| T1: `FieldTest` at 2% with the default settings | Restored. Seed 4 ends at 1.3%. Seed 3 ends at 3.8%, against 3.2% in 0430, and is an expected failure |
| Lead: a root's claim of convergence | A decision to finalize must now have the status of a stopped search and no order (`DecisionCheckerTest`), so one damaged field ends no run. The values of a bound or a stop report are still not checked |
| Lead: two faulty accusers convict a sound role | Confirmed by reading `Accusations`, where it is the documented rule. Not reproduced and not changed |
