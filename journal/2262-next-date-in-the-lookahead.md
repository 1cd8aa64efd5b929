# 2262: The next date's sessions in the lookahead (M2)

A model tester's boilers had a window from midnight. A run reported its limit of 90 kW as met, filled the night with cars, and the next date drew 104 kW. A date's lookahead had only its own sessions.

It now has the next date's sessions too, as power without setpoints.

| Where they lie | |
| --- | --- |
| At their default times | Rejected by reasoning: 200 boilers with the manual's window would put 400 kW at 10:00, a peak that no run leaves, and limits would seem infeasible |
| Spread evenly over the window | Rejected: it understates the hours in which every possible run is on, here 40 instead of 60 kW |
| As the next date's first random candidate has them | Chosen. The next run can realize that total |

While a result counts the home, or the night is frozen, revisions keep this part. Otherwise an edit for tomorrow, or the upgrade, would make the home wait today.

Test: `DeviceRevisionsTest.theLookaheadHasTheNextDatesSessionsOnce`.
