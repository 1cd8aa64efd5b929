# 2269: An edit split or repeated a run (M11)

A model tester moved a window after it had closed, and the day's run was repeated. Only an open window passed its progress on.
An edit now moves the latest session that has begun to its new window, and a run that is on continues wherever that lies. Tests: `DeviceRevisionsTest.anEditAfterTheWindowRepeatsNoRun`, `CarHistoryTest`.
