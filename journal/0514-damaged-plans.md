# 0514: Damage is reported at the start, and keeps the opt-out (B10)

**Found.** A model tester of the household interfaces. `/health` was ok with a damaged plan file, and the next submission lost the opt-out.

**Cause.** Dates were read on demand, and the damaged file held the only copy of the opt-out.

**Fix.** A starting host reads the dates from yesterday on. The opt-out's own file now stays until the opt-out ends, which costs two fsyncs.

**Test.** `DiskErrorTest.aDamagedPlanFileIsReportedAtTheStartAndKeepsTheOptOut`.
