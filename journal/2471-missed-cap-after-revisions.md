# 2471: The schedule did not retry a missed cap after revisions

Found by a model tester.

- **Symptom:** A reduction was committed as infeasible. All homes then added candidates that made it feasible, and kept their counted plans. No rolling amendment opened.
- **Cause:** A searched shortfall was retried only after a reconnection. A revision counted only if its home waited.
- **Fix:** `UpdateDemand.hasChangedAgents` covers each home that has revised, unless it needs a repair.
- **Tests:** `AmendmentRoutesTest.searchesForAShortfallAgainAfterARevisionThatKeepsTheCountedPlan` failed before. `WaitingReportTest.aCompletedRollingAmendmentCausesNoDemandUntilAHomeRevises` checks that an amendment does not trigger the next one.
- **Cost:** While a limit is missed, each interval with a revision has an amendment. Not timed.
