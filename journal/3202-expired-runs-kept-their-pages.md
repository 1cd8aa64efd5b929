# 3202: Expired runs kept their pages

**Found** by `RetentionTest.keepsEveryFinalRoundOfAYearAndNoOldPerAgentData`: a run of 48 homes added 949 bytes to the snapshot for good, against a limit of 564. A bisection gave the [paging without the lock](3022-paging-without-the-lock.md).

**Cause.** That change replaced an expired page in the background, where it had returned to the heap before. So each old run kept three blocks, and one more for each empty set of zone totals.

**Fix.** A page without zone totals has no blocks for them, which alone gave 847 bytes. If it also has at most 1 MiB, it is loaded when its selections expire, and is then gone.

**Cost.** That load holds the ledger's lock. It was not timed.
