# 0924: Valid revisions beside a final night were refused

**Found.** Model testers reported two kinds, whose scripts were lost. Reading the checks gave four, which may or may not include theirs.

| revision | cause | fix |
| --- | --- | --- |
| A warmer night beside a longer run of a named device | Any change of a device's energy brought back the comparison of the power | Complete setpoints decide alone |
| A battery that follows a new forecast | Its power counted as a load | The power is compared without it. Moving imported energy with it is still refused |
| A move that the next day's plans already have, as the guide asks | Moves were compared only with today's instruction | `FinalNightCheck` compares with both days |
| A colder night without setpoints | Every rise above the median was a load | A load needs a new step, and a long rise needs a car's minimum power |

**Not fixed.** Without setpoints, 2 kW of heating from 00:00 to 06:00 is the same request as a car, which 0705 must refuse. The message now says to end the plan at midnight.

**Test.** `RollingPlansTest`; `aStepOfTheHeatingForecastInAFinalNightIsNoNewLoad` is expected to fail.
