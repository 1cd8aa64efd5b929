# `export` wrote the total of a node that had lost homes

**Found by** a model tester of the operator's tools. After 300 homes changed their feeder, the exports gave it 755 kW for a real 943 kW.

**Cause.** Such a node stays in the run's grid, so that its limit applies to its earlier homes (journal 0665). The API listed every node of that grid as enforced.

**Fix.** Runs and rounds list only the nodes whose totals are exact, so exports, `status` and the dashboard agree. An unmet limit of the earlier homes is still a warning.
The UFTP export per node names the nodes that it omits, which `ExportCommandTest` checks.

**Test.** `GridRoutesTest.publishesNoTotalOfANodeThatHasGainedOrLostHomes`, which failed before.

**A bug of the fix.** A model tester found that `run --wait` exited with 0 beside that warning. The exit status now follows the warning too, which the same test asserts.
