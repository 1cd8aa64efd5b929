# 2702: A waiting home searched for its plan at each read (X4's rest)

**Found by** a model tester; [2322](2322-resolving-seen-plans.md) left it open.

**Cause.** In a profile of the day's last amendments, 86% of the samples were in `PlanSearch`, most of them for `RoundReader`: every instruction, backup and statement resolves the counted token again.
The plan of a waiting home is ever older, and the search begins at the newest submission.

**Fix.** The search remembers where it has found a digest: the ranks of the submission and the splice, counted from the oldest, and the candidate. One hash verifies such a hint, so nothing has to invalidate it.
A first attempt kept the hints in `AgentIdentity`, which the host creates anew for each read. They are now one table of 1,024 entries per process.

| CPU time per amendment of the busiest of four homes, 64 candidates | 00:08 | 12:38 | 18:53 | 22:38 | live heap |
| --- | --- | --- | --- | --- | --- |
| Before | 0.3 s | 0.2 s | 0.7 s | 1.4 s | 28 MB at the end |
| After | 0.2 s | 0.1 s | 0.1 s | 0.2 s | 20 MB, then 27 MB |

One run each, on overloaded cores; the first had a profiler from 20:08. All four homes waited throughout, so a day of updates is covered only by the test.

**Test.** `PlanSearchTest`: a digest that has been found costs one plan set.

**Left.** A digest whose plan is lost still costs the whole search, and so does the first search after a restart.
