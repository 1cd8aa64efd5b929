# 2553: A dry run's figures included the profiles of new homes

**Found by** a model tester, from the code.

**Cause.** A cap is below the amended result, and a committed run is compared with that result. The root compared with its starting total, which adds the profiles of new homes. So a dry run promised a reduction that was too large by those profiles.

**Fix.** The root's baseline carries the result's curve.

**Test.** `RosterChangeTest.aDryRunComparesWithTheResultThatLacksTheNewHomes` was off by over 30 kW before.

**Cost.** One curve in the first message to a conditional run's root.
