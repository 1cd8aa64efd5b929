# 0601: Homes got no turn near the deadline (C8)

**Found by** sweeps of the simulator's random seeds.

**Causes.** The mean duration of a move included stalls, so one fault ended the search with `deadline`. And a search with less than five moves' time left ignored
returning homes: in `RANDOM_ENROLLED` 710368, a home returned 16 s before the close, when a move took about 3 s.

**Fix.** `IterationClock` takes the median of the last 15 moves, separately for awaited ones. A stopped search polls returning homes also after its deadline.

**Result.** With the median and the fixes of 0590-0596, 15 of the 16 listed seeds passed; 710368 was traced to the second cause, and passes now. Any change reorders a seed's events, so the other 15 prove little alone. 0604 has a sweep of new seeds.

**Tests.** `IterationClockTest`, which needs the new signature and was not run on the old code, and `SearchLoopTest.aReturnAfterTheDeadlineVoidsAProof`.
