# 2552: A slow home never got to move (K50, RANDOM_ENROLLED 3602136)

**Found by** the simulator.

**Cause.** A slow home was counted 6 s before the close, when late replies are ignored because the last bound awaits everybody. Nearly all enrolled homes waited, so no move opened a sum. Only an outcome advanced the search, which therefore never reached that bound.

**Fix.** A move without an outcome also ends the search once the time is up.

**Test.** `ScenarioTest.everyAvailableHomeGetsToMove` passes with its seed and checker unchanged. In that history no sum opens even so; the home only gets its turn.
