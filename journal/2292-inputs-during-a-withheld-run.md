# 2292: Inputs during a withheld run (Q2)

**Found by** a model tester. `inputs set` got 200 during a dry run, and no result used it. During `--only-if-met`, it replaced the cap, and the run committed as met.

**Cause.** A withheld run has no round, so it looked like a run that has not started, and was opened again with the inputs.

**Fix.** It takes no inputs, so the date answers as it would without that run: 409 if it has a result and no scheduled run follows. An ordinary amendment still takes them, below its caps (2290).

**Test.** `CapHistoryTest.discardRun`. No cost.
