# 1162: An amendment missed a cap that the default plans meet

**Found by** a model author who followed a lead about homes with two plans.

**How it showed.** 150 homes had a load in the evening or by day. After a `peak` run, an amendment capped the day at 1.5 times the base load. It ended with `budget`, in one seed at 91 kW for a cap of 78 kW.

**Cause.** No home returned to its inherited plan (0207), so a home with two plans moved at most once. When fewer than `min_movers` useful moves were left, the root filled the pools with harmful ones, which could not be undone either.

**Fix.** After a refinement has missed a limit, the `ChoiceRule` permits returns. The rule of 0207 is older than the sketches (0261), which keep every total apart from the inherited one, as in a first run.
They prove at most 64 homes, so a run with a higher `min_movers` keeps the old rule. An amendment that meets its limits in one refinement is unchanged.

**Measured** with `SearchModel`: two kinds of homes with two plans, two caps and 10 seeds per size.

| homes | caps missed of 40: before, after |
| --- | --- |
| 80 | 8, 6 |
| 150 | 8, 0 |
| 300 | 7, 0 |
| 600 | 0, 0 |

I did not trace the misses of 80 homes.

**Test.** Two of the three seeds of `InheritedPlanTest` failed before.

**Cost.** One more field in `ChoiceRule`.
