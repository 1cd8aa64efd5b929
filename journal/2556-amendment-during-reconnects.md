# 2556: A retry after a ledger outage left 14 of 60 homes waiting

**Found by** a model tester's script, in one run. A rerun on real processes counted all 60, so the cause is from the code and the simulator.

**Cause.** An amendment that ends at convergence starts with a bare majority. Right after an outage, its update took the homes that had reconnected, and those that followed were too few for their own.

**Fix.** If homes wait and over a tenth of the roster is absent, an amendment's gate stays open until no home has returned for 3 s, as a first run's does.

**Test.** `RollingAmendmentTest.awaitsTheHomesThatAreStillReturningAfterAnOutage` left 15 homes uncounted before.

**Cost.** Such an amendment starts 3 s after the last return, and after half of a two-minute window at most.
