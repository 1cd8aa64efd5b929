# 0981: A repeated round 0 polled nobody

**Found by** the simulator, in `RANDOM_GRID` 33, once longer replies had changed its timing.

**How it showed.** The power failed after round 0's masks were released. All homes returned 20 s before the close, and the run ended with standard profiles and listed them as offline.

**Cause.** The first homes to return were `min_movers`, so the root ordered joins and no more roll calls. They could not be opened without the rest of their released groups, and a repeated round 0 polls only its planned members: none.

**Fix.** If no batch can be planned, that poll goes to all members. The batch rule still decides what is released.

**Test.** `ScenarioTest.invariantsHoldPerZoneUnderRandomFaults`, seed 33.
