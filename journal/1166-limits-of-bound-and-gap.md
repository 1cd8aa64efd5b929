# 1166: No private bound is tight beside estimates (C13), and the gap of seed 3

## The bound

**Found by** the author of 0961, as its cost. Five estimates among 400 homes remove the bound and the proof of infeasibility, and both `k7` scripts fail.

0961 shows that a bound which does not depend on an unopened offset must hold for the worst offset that the public facts allow. The question left was how much those facts give.
They are the power limit, the offer's traits, and that a home which is not exposed has at most 25 kW RMS.

Take such an estimate with an anchor a >= 0. Its new default plan may be -25 kW in every slot. That is within the default power limit, is not exposed, and has the traits of any revision that changes the energy.
Nobody else's message depends on it, since the home's moves are shifts. The optimum is then at least 25 kW lower. The anchor is private too, and may be +25 kW. So every sound bound that reveals nothing about the home's plans loses at least 50 kW per estimate.
That is the best case, with equal weights on all slots. With weights on n of 96 slots, the loss is 50 kW times the root of 96/n: 122 kW for a proof about four hours.

Five estimates therefore cost at least 250 kW of a peak of about 350 kW, and eleven remove the bound of the 600 homes in the `k7` scripts, which have 33 or more. No change of the formula restores either.

| option | why not |
| --- | --- |
| Use the RMS, for up to a factor of 4 | Not built. The coordinator knows neither the length of a home's plans nor whether its anchor was exposed, and either leaves at most a factor of 3. A certified gap would still be above 70% in that case |
| Add the exact error to the summed regret | Two bounds at the same weights differ by the one home that has revised between them |
| The same, with noise from `min_movers` other homes | Fixed noise cancels between two bounds, and fresh noise averages out over the iterations |

A lower `power_limit_watts` is a public fact, and tightens the bound in proportion.

## `FieldTest.endsWithinTwoPercentWhileHomesReviseUntilTheCutoff`

I traced seed 3. The search is not the cause: the committed peak is 499 kW, at a gap of 1.05%. The instructions peak at 511 kW, a gap of 2.66%.
Only 25 homes revise after the start, fewer than `min_movers`, so no batch is opened and 24 homes are not counted exactly. No sum may show their offsets, so the other homes' plans cannot depend on them.
The test's limit can then be met only by chance. It keeps its expected failure.
