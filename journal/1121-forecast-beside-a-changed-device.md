# 1121: Two valid revisions of a final night were refused

**Found.** A model tester of entries 0920-0931, and seed 13239 of `NightRevisionsTest`.

| how it showed | cause | fix |
| --- | --- | --- |
| A longer evening charge with a new forecast got 400. 25b67d8 accepts it | Once a device's energy changed, any step down before midnight and any step up after it passed for a moved load | Beside complete setpoints, the two must have the same duration, their power within 10%, and five times the energy tolerance |
| A move within the night got 400 beside a base load that was 39 W higher | The base load's rise was the night's lowest change, which the vacated slots made negative | Those slots are left out |

Both fixes only accept more requests.

**Not chosen.** Letting named loads decide alone is simpler, but an unnamed car that leaves the night beside a named device would charge twice ([0930](0930-regressions-around-midnight.md)).

**Cost.** Beside named loads, an unnamed one that changes its power or duration while it crosses midnight goes unnoticed, as in 25b67d8.

**Test.** `RollingPlansTest.aLongerEveningChargeWithANewForecastIsNoMove`, `besideNamedLoadsOnlyAnEqualLoadCountsAsMoved` and `NightRevisionsTest.anUnnamedMoveWithinAFinalNightIsAccepted`.
