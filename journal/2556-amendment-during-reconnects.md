# 2556: A retry after a ledger outage left 14 of 60 homes waiting

**Found by** a model tester's script, in one run. A rerun on real processes counted all 60, so the cause is from the code and the simulator.

**Cause.** An amendment that ends at convergence starts with a bare majority. Right after an outage, its update took the homes that had reconnected, and those that followed were too few for their own.

**Fix.** If homes wait and over a tenth of the roster is absent, an amendment's gate stays open until no home has returned for 3 s, as a first run's does.

**Test.** `RollingAmendmentTest.awaitsTheHomesThatAreStillReturningAfterAnOutage` left 15 homes uncounted before.

**Cost.** Such an amendment starts 3 s after the last return, and after half of a two-minute window at most.

**Delivery runs** do not wait. A first version changed their timing too, and RANDOM_GRID 36 then failed: after a restore, 2 of 17 waiting homes had used up their change budget, which left 15 for a split that needs 16.
That history is still possible. `DeliveryChecker.checkCoverage` does not allow for the budget, which may also be why RANDOM_DATE 7000012 once lacked 17 homes.
