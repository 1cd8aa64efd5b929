# The run after an outage lacked the schedule's limit

**Found by** a model tester of the operator's tools. The documented `treeplan run` after an outage ended at 403 kW under a scheduled limit of 200 kW, without a warning.

**Cause.** A manual run took the date's inputs, but not the schedule that those override.

**Fix.** A run for a date without a result takes every option that it lacks from the schedule, also `min_movers` and the weights. A fresh run, or one with other slots, does not.
Its own prices or target replace the schedule's cost without `--cost`, because such requests were valid before.

**Test.** `DailyInputsTest.aManualRunAfterAnOutageTakesTheSchedulesOptions`, which failed before.

**Cost.** A script that relied on the built-in defaults beside a schedule must name them.
