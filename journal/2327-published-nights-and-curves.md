# 2327: Adjacent dates, and a fallback curve in an estimate (V2, V5)

Model testers found both with a read-only credential.

**V2.** One date's lookahead minus the next date's morning is the night of the homes that the next date counts at their profiles, which can be one offline home.
Only the operator now reads `lookahead_watts` and `lookahead_peak_watts`, in rounds, nodes and baselines. The baseline's matters too, since the next date's baseline gives the result's lookahead minus that one.
Test: `GridRoutesTest.showsTheLookaheadOnlyToTheOperator`.

It stays open for the operator. Every total of the next date would have to leave out no home with a night, or at least 32. With 2% offline, that rarely holds in a zone below 1,600 homes, so up to 32 connected homes of each would stay at their profiles all day.
This is derived, and was neither built nor measured. Test: `AdjacentDatesTest`, expected to fail.

**V5.** A node's `estimated_watts`, other load and violations held the fallback curve of a home that is displaced into or out of its zones. Such a node is now `restricted`, which hides every function of its total.
Estimating with the standard profile would have hidden the curve too, but that profile is wrong for exactly these homes. The cost is that a grid credential loses that node's total.
Test: `GridPlannerTest.restrictsTheNodesWhoseEstimateHasAFallbackCurve`.
