# 1100: Revisions of exposed sites waited through the first third of the window

**Found by** `RollingUpgradeIT`, which timed out in one CI run and passed in others.

**How it showed.** The logs of that run have a new root at 34.67 s and four revisions at 37.5-37.7 s, and then no round for 150 s. A machine under load was the first guess, and wrong: the test failed when it was fast.

**Cause.** A root that takes over a run at round 0 delays the search for at least 3 s. The revisions fell into that time, and were over a tenth of the homes, so the delay went on through the first third of the window, 33 minutes
there. `BatchPolicy` opens no revision during the delay, because an uncommitted offset that is revised again no longer counts toward a batch. That reason does not hold for exposed sites, which need no batch, and which the docs say are opened without waiting.

**Fix.** A batch that has only exposed sites is opened during the delay.

| option | why not |
| --- | --- |
| Any batch in which one zone has only exposed sites | It opens the other zones' revisions too, whose homes would then be lost to a later batch. So the root gets a count in place of the flag |
| The fix alone | Built. The batch reset the count of revisions, the search began, and a later rise of those sites stayed out. `SearchDelay` now keeps the highest count |
| A pause in the test | It hides the wait |

**Tests.** `ExposedRevisionTest.countsALowerLoadWithoutWaiting` fails without the fix, and `countsARiseInBurstsThroughTheFirstThird` with the fix alone. `RollingUpgradeIT` has one more revision, which always falls into the delay.

**Cost.** None was measured. An exposed site still waits beside a batch of other homes' revisions.
