# 0763: Claims took a home as fixed at plans that it had lost

**Found by** a model tester of the core.

**How it showed.** A host of 80 homes lost its disk, and the homes submitted other plans. An amendment proved a cap of 250 kW infeasible and published a bound of 337 kW, while its instructions peaked at 195 kW.

**Cause.** Such a member cannot move and has no offer, so it counted as absent and not as an estimate.

**Fix.** It knows its counted load no better than anyone else. The coordinator adds twice its power limit to the slack of 0762, and the run is not `optimal`. The same applies to a joined site that withholds its revision.
Withholding all claims instead would take the bound from 40,000 homes for one lost disk.

**Test.** `ClaimCoverageTest.homesThatHaveLostTheirCountedPlansAreNotTakenAsFixed`.

**Cost.** A bound that is no longer positive is not published, as with any stand-in that has no power limit.

**Left.** A faulty device and a home that has refused the run from the start count as absent.
