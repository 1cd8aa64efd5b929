# 0930: Regressions of entries 0920-0928

**Found.** A model tester who checked those fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| The setpoints of a rolling 48-hour EMHASS result were a day late | Its generated payload was resampled again | Only a client's payload is resampled, unless the power fits it as it is |
| An hourly plan at 16:48 lost 45 minutes of a charge | Its whole first step was exempt | Only one elapsed slot is. That slot is still lost, as in 25b67d8 |
| An unnamed load crossed into a final night beside another | A step that both plans had counted as a forecast, and named loads decided alone | That guess is removed. The power without the named loads is compared if their energy changes |
| A load that moved past midnight was dropped as a repeated forecast | Any matching rise counted | A rise counts only as less solar power until the plan's end, beside named loads |
| A charge that moved onto a smaller run vanished from the power | The whole change counted as repeated | At most the plan's own power does |
| A battery moved its discharge out of a final night | Only its charging was compared | Both directions are |
| Today's cooking was refused for tomorrow's | Unnamed loads after noon counted as omitted | They do not |

**Measured.** 200 Swiss homes without setpoints revised a mean of five days to the next such mean. Beside a final night, 51 of the 36-hour revisions are refused, as at d949a0b7.
Of those until midnight, 2 are (before: none). With a charge of 7.2 kWh moved out of the omitted night, 188 are (before: none).
In a script, thresholds that follow the forecast's noise halved such refusals at best, and hid a 2 kW load in three times as many homes. None was built.

**Test.** The last tests of `RollingPlansTest` and `CarriedChangesTest`. `aChargeThatStartsInTheCurrentStepKeepsItsEnergy` is expected to fail.
