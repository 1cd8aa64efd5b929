# 2751: False warnings before the search

**Found** by a model tester, on the dashboard of d1a85489.

| Symptom | Cause | Fix |
| --- | --- | --- |
| All homes are offline in a run's first seconds | The first report can carry only the root's health, and the warning took any report as a roll call. The list has no status for "not asked yet" | The warning needs one home's answer or a round. Until then the page's list says that no home has answered |
| The 40 reserved homes are "late or revised", with a warning | The warning began at round 0, although the gate's update counts them | It begins with the search. `offset_count` and the statuses still report them |

I considered holding back the first report until the roll call ends. That changes the log of every run for the sake of a label.

**Tests.** `OperatorRoutesTest.warnsOfNoOfflineHomeBeforeTheFirstAnswer` and `warnsOfWaitingHomesOnlyOnceTheSearchHasBegun` failed before. `DashboardFaultsIT` checks the list. **Cost:** two comparisons per view; not timed.
