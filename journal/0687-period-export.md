# E12: a period's export as a target, or for a new node

**Found by** a model tester of the operator's tools. `--target-column watts` matched `before_watts` too. `export --from --to --node` failed for a node that an amendment had added.

**Cause.** The option was compared with the header without its unit, which for `watts` is empty. The export required the node in each day's run and baseline.

**Fix.** A whole header is matched first. Days without the node are omitted, and `before_watts` is blank where the baseline lacks it.
The amendment's round 0 would be no substitute, since it is already optimized.

**Tests.** `AmbiguousCurveTest.selectsTheColumnWhoseWholeHeaderIsGiven` and `PeriodExportIT`, which failed before.
