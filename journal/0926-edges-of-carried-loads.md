# 0926: Three wrong setpoints at the edges of a carried load

**Found.** A model tester of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A moved charge also ran at its old time | Its last step of 200 W fitted under the base load | Only slots with half of the run's highest power decide |
| A sunnier forecast switched off a load from 10:00 to noon | The instruction had no slot after it that shows the forecast's change | Its last base load stands in for that slot |
| A run that moved past the end of a final night ran twice as long | It passed for the rest of a run that the end had cut off | The next day's power must go on there |

**What failed.** The first version dropped a whole run whose peak alone was removed, and took the end of heating for the end of a cut-off run.
Slots with an eighth of the peak must now fall too, and the next day's step is compared with the revision's own.

**Test.** `CarriedChangesTest.aChargeWithASmallLastStepMoves`, `aSunnierForecastIsNoRemovalOfTheInstructionsLastLoad` and `RollingPlansTest.aLoadThatMovesPastTheEndOfAFinalNightRunsOnce`.
