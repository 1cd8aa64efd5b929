# 0964: If nearly all homes opted out, no amendment counted any

**Found by** a model tester of the core.

**How it showed.** 140 of 150 homes opted out. After two amendments, the published peak was 142 kW under a cap of 200 kW, for instructions of over 400 kW.

**Cause.** The total with all opt-outs differs from round 0 in fewer than `min_movers` homes, so it may not be revealed. The root can omit only whole pools, and a revised home always offers its move.

**Fix.** If the revised shifts give no total that can be revealed, the root repeats them while about 1.5 times `min_movers` random homes keep their counted shifts, as in 0767. It keeps that total as the deferred round,
adds the other homes' shifts and searches as before. The kept total is committed only if the search finds none that can be revealed.

| option | why not |
| --- | --- |
| Search on from the partial total | Its old shifts understate the cost, so it would win against a later total that counts all homes |
| Count all opt-outs | Two totals would give the shifts of the few other homes |

**Left.** Those random homes stay `waiting`; with the homes that keep a shift they must be at least `min_movers`. Fewer than 2.5 times `min_movers` revised shifts are not split.

**Test.** `RevisedShiftTest.anAmendmentCountsMostOptOutsIfNearlyAllHomesOptOut` left 140 and 245 estimates before.

**Cost.** A few more polls in such an amendment, and one more field in `ChoiceRule`.
