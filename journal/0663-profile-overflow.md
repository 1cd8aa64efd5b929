# A7: an overflow stopped every replica

**Found by** a model tester of the ledger. A home with 20 GWh a day enrolled after a result, and the amendment's entry threw at every replica and every start.

**Cause.** The shape was fitted, and checked for overflow, against the base's roster only. The run was also added to the catalog before it had inherited.

**Fix.** The scaling divides before it multiplies, with equal results and no overflow for any valid energy, so a log with such an entry opens.
A run is now built whole before the catalog changes.

**Test.** `ContinuedRunTest.scalesAFittedShapeToTheLargestEnergy`, which threw before.
