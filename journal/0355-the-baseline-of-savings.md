# What a saving is measured against

**Problem.** Each figure used its run's round 0. For an amendment that round is already optimized: the dashboard showed "Peak saved" of -7% for a day
that saves 55%. With overnight charging, round 0 also holds the load that the previous day moved past midnight: 356 kW "before" instead of 321 kW.

One class, `Baselines`, now gives the curve to the run, the dashboard, the savings and the export.

| Option for the previous day's moves | Verdict |
| --- | --- |
| Homes also report their default load without the carried part | Not built. Exact, but hosts do not know that load when the energy manager merges it into the plans, and it would open a second sum of whole loads |
| Subtract the previous result's lookahead minus its round 0 | Exact if every plan is long. Wrong for a mixed roster: a short plan is extended with its own morning, so its shift appears in the lookahead too. In `CarriedLoadTest` it gives 570 W for 70 W |
| The same, minus the repeated share of the morning's shift | Chosen. Shifts conserve energy, so the energy that the horizon gained is the repeated part |

The chosen rule is exact if all plans are long, or if only short plans shift in the morning. Otherwise it has the right energy but not the exact shape.
Battery losses and late plans break the conservation, and misplace that much energy. `OvernightSavingsIT` gets all 96 slots to the watt on real processes.

**A wrong guess.** I meant to show how many homes an amendment changed, by comparing its tokens with its base's. Movers and non-movers
both get fresh tokens, so that would count the polled homes. A true count needs another word in every reply. The dashboard shows the energy that
moved instead, which follows from the two totals, and says what `moved_count` counts.

**Metrics.** Labels on `treeplan_run_*` would have broken the released series, so the current runs have their own names.
