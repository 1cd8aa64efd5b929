# 1164: Two totals differed in one home on the delivery day (open in part)

**Found by** a model tester of the core. 25b67d8 has it too.

**How it showed.** 160 homes moved a charge within the lookahead, and one of them also a dishwasher. `total_watts` of 39 rounds minus round 0 was that home's change.

**Cause.** The mirror image of 0796: moves after midnight counted toward `min_movers`, but hide nothing before it.

**Fix.** `LoadSketch` already covers the moves of the delivery day for every revealed total, so replies and the ledger are unchanged. In a run with a lookahead, a total must equal a revealed one in those buckets, or differ from each in half of `min_movers`.
32 homes change only about 26 buckets, so the full number would withhold ordinary moves.

That alone would withhold every total, since the few homes repeat their moves. So the root rejects sums that expose only the day, and the zone's next moves may change only the lookahead (`FixedDayPolicy`).
The period starts at two moves, because the coordinator answers a rejection by forbidding changes of the lookahead for one. It doubles with each rejection, up to 32.

| option | why not |
| --- | --- |
| Reject whenever the day is exposed | A total that is also too close in whole plans has its own remedy, the abstention of 0767 |
| Reject only after that abstention | Built. Under `price`, 80 and 160 of 160 homes kept their expensive charge |
| Holders count the movers of the day | Not built. It would also protect the opened sums, but takes a third count in every mask and pool |

**Left.** Two totals can differ in 16 to 31 homes on the delivery day, and a sum that a collector opens in one.

**Tests.** Four cases of `DeliveryDayPrivacyTest` failed before. `deliveryDaysDifferInMinMoversHomes` is an expected failure.

**Cost.** Fewer than about 19 homes that alone want to change the day keep their plans, also their lookahead. One more field in `ChoiceRule`.
In nine simulated `peak` runs of 200 generated homes with 40 to 200 cars, this change and 1163 left every peak within 0.5%.
