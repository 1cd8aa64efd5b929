# An amendment cannot move a home to another zone (open)

**Found** while fixing A18 (journal 0665). The two feeders are listed as not enforced until the next date.

**No exact fix keeps the home private.** The result has published a feeder's total with the home. An exact total without it differs by that home's plan plus the other homes'
moves. If nobody else has a choice, or in the frozen slots, that is the plan itself; otherwise moves that keep their energy leave its daily energy. Only `min_movers` such homes per pair of zones
could move, as a new kind of batch, and only while they are online.

A limit could be checked without the total, by reserving the home's power limit at both feeders. The default of 100 kW makes that too coarse, and it was not built.

**Test.** `ChangedGridTest.checksTheLimitsOfTheNodesBetweenWhichAHomeHasMoved`, an expected failure.

**A related lead is no bug.** A removed home that no retained run lists is erased with its grid node, as the retention rules promise. Keeping the node for a later
invitation would break that promise.
