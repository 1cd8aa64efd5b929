# 2705: Cancelled timers kept finished runs in a home's heap

**Found by** a model tester, as a lead: ten roots exhausted a fleet's heap. After 11 runs, each of four homes still had all 11, with the searches that it had led.

**Cause.** The event loop keeps a timer until it is due, also after its `CancellableScheduler` is cancelled. One such timer of each run referred to the whole run, which at a root of 2,000 zones has 40 MB or more.

**Fix.** The timer has only a number, and `cancel` drops the tasks. The same homes now keep no finished run.

**Test.** `CancellableSchedulerTest`.
