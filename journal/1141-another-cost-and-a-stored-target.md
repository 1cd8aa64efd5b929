# `--cost rss` dropped the date's target

**Found by** a model tester of the operator's tools, as a lead. After `inputs set --target`, `run --cost rss` was refused for lack of a target. Beside a schedule with `rss`, it silently took the schedule's target.

**Cause.** Inputs with only a target imply the cost `target`, and any other cost dropped the curve.

**Fix.** A cost that cannot be created without a target keeps it. That also covers `inputs set --cost` and amendments. Such requests were refused before, or used a target that the stored one overrides.

**Test.** `DailyInputsTest.keepsTheStoredTargetForAnotherCostThatRequiresOne`; both cases failed before. **Cost:** none.
