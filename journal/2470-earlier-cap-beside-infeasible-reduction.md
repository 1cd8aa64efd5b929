# 2470: A revision loses an earlier cap beside an infeasible reduction

Found by a model tester. Fixed in [2550](2550-caps-before-the-first-round.md).

- **Symptom:** A cap is met, and a reduction of other slots is committed as infeasible. Revisions then exceed the first cap by a few kW. A rolling amendment does not restore it, and an ordinary one can move load into it.
- **Cause:** `NodeLimit` keeps only the slots that the starting total meets. Any other slot is bounded by the worst shortfall, and shares one summed shortfall with the infeasible slots.
- **Fix:** None. Earlier caps need a priority of their own.
- **Test:** `RollingAmendmentTest.restoresAnEarlierCapBesideAnInfeasibleReduction` is expected to fail: the cap is exceeded by 55 kW. The same history without the reduction passes.
