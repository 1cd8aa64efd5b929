# 1108: One of 3,000 new simulator seeds fails (open)

Seeds 1270001-1271000 of `RANDOM`, `RANDOM_ENROLLED` and `RANDOM_GRID`, at 26287564.

`RANDOM_GRID` 1270561 violates `PRIVATE`: round 0 of a run and round 1 of its amendment differ in the default energy of two homes, among 27. It fails in the same way at 4362dd2d. It is not traced, so it may be a leak or a defect of the audit.

`RANDOM` 710546 and 970136 pass now, but only because their timing has changed. The leak of 0801 that they showed remains.

**Test.** `ScenarioTest.twoRunsDifferInTheEnergyOfMinMoversHomes`, an expected failure.
