# B1: homes followed a replaced run after a fast clock

**Found by** a model tester of the ledger: 170 kW under a cap of 115 kW.

**Cause.** Hosts order runs by key, and the key was the leader's clock.

**Fix.** A date's keys and opening times rise whatever the clock says. The cutoff's margin moved to a field of its own, since an opening time in the future
would have put the final entry after the cutoff. A reopened run keeps its opening time, which keeps plans for the next run out of it (B15).

**Tests.** `ContinuedRunTest.ordersRunsAfterAFastClock` and `keepsTheOpeningTimeOfAReopenedRun`; both failed before.
