# 0526: Distant dates block no coming run

**Found.** A model tester of the clients. One agent of a shared host stored 128 dates in 2072, and the others got 409 for tomorrow.

**Cause.** The limit is per host.

**Fix.** It does not apply from yesterday to 7 days ahead.

**Test.** `PlanStoreTest.distantDatesDoNotBlockTomorrow`.
