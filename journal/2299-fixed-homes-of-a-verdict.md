# 2299: "Infeasible" omitted the offline homes (Q9)

**Found by** a model tester. With 50 of 120 homes offline, a dry run called a feasible reduction infeasible, and did not mention them.

**Cause.** The assessment counted only waiting homes, and a discarded run keeps no attendance.

**Fix.** It has `fixed_count`, like a proof. The command and the page print it beside the verdict.

**Test.** `ConditionalRunTest.theVerdictCountsTheOfflineHomes`. No cost.
