# 1164: Two totals differ in one home on the delivery day (open)

**Found by** a model tester of the core. 25b67d8 has it too.

**How it shows.** 160 homes move a charge within the lookahead, and one of them also a dishwasher. `total_watts` of 39 rounds minus round 0 is that home's change, without its name.

**Cause.** The mirror image of 0796: moves after midnight count toward `min_movers`, but hide nothing before it.

**Attempt, landed and undone.** `LoadSketch` already covers the delivery day's moves for every revealed total. With a lookahead, a total had to equal a revealed one in those buckets, or differ from each in half of `min_movers`.
The root rejected a sum that exposed only the day, and the next 2 to 32 moves could change only the lookahead. The tester's script then held on real processes, and nine runs with cars that can start at any time kept their peaks within 0.5%.

It failed where cars charge in the evening by default, and after midnight in all other plans. Simulated `peak` runs, against the same code without the rule:

| the root rejects | homes, runs | peak |
| --- | --- | --- |
| Every such sum | 150 and 500, 6 | Up to +151%; over +30% in three runs |
| Only a sum with few changes of the day | 150 and 400, 24 | Up to +51%; over +25% in seven runs |

The descent reveals a round in which nearly all cars have left the evening. The first variant then rejected every large move back to nearly that day, so the search stayed at its evening peak, which I traced.
I did not trace the second. The likely cause is that the best day lies within a few cars of a revealed one, so no total near it may be published.
Charging overnight is the lookahead's ordinary use, so this was worse than the leak.

**What a fix needs.** A signal that returns the delivery day of every home to its committed plan, so that the search can always reach a day that may be published.

**Test.** `DeliveryDayPrivacyTest.deliveryDaysDifferInMinMoversHomes`, an expected failure.
