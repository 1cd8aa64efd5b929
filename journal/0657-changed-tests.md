# The independent check of changed tests

A model tester who had written none of them read every existing test that changed since 25b67d8. None was deleted or disabled. Five were weaker.

| check | outcome |
| --- | --- |
| Two in `HomeScheduleTest`, `HouseholdPageIT`'s submissions, and `NextDayGuardTest`'s old key | Restored |
| The simulator's random faults. Their source was unchanged, but the search delay moved a part of the first moves past the fault window: 606 instead of 796 in 80 seeds | `ScenarioTest` runs 80 seeds instead of 60, which restores about that count. The window itself is unchanged, so that each seed keeps its meaning. Faults in the moves of a first run with many revisions remain less covered |

`ClassicIT.solvesASmallExperiment` relied on the default `INDEX`, which was the bug F5. It names that function now, with the same expected values.
