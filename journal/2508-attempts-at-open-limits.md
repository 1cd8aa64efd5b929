# 2508: Attempts at the leaks and limits that stay open

## Adjacent dates, for the operator (V2)

The operator runs the ledger, so it has both totals. Their difference is the night of the homes that the second date counts at their profiles, and an offline home must be counted so. Hiding it needs k more homes at their profiles in every total of that date, the result included.
Built as an experiment: 32 connected homes never join. Generated homes, one zone, one seed:

| homes | gap of the instructions: now | with it |
| --- | --- | --- |
| 120 | 3.0% | 19.5% |
| 600 | 0.69% | 2.5% |
| 3,000 | 0.25% | 0.48% |

Those 32 homes wait all day, outside every limit, in each zone with 1 to 31 offline homes. That is most zones on most days, and a small zone would lose half of its homes. Rejected.
Leaving 32 nights out of the first date instead would put their cars outside the night's limits; that was not built.

## Bisecting a cap (V4)

No fix keeps the verdicts true. Let m be the lowest total of one slot that the connected homes can reach. If every cap from m on is reported as met, and none below, then 13 verdicts bisect 8 kW to the watt. A home that is fixed raises m by exactly what it can shift. So some feasible caps must be refused, within a margin above one device's power, since the two thresholds could otherwise still be told apart.

[2326](2326-bounds-and-proofs.md) rejected secret margins. A public one would work better than those: the root rounds a withheld run's net limit down to 5 kW, which the operator cannot shift, so a verdict gives only m to 5 kW.
It would refuse up to 5 kW of every feasible reduction, which is an eighth of a cap of 39 kW at a small transformer, and would still show a car of 11 kW. Not built.

## Prices (K37)

[2000](2000-priced-totals.md) prices a total as an earlier one unless they seem to differ by 3.5 homes. Pricing only totals that differ by more than k comes nearest to the disclosure rule. On the 400 zones of `PriceExposureTest`:

| seeming homes | changes shown | zones above their limit | summed excess |
| --- | --- | --- | --- |
| 3.5, as now | 6 of 370 | 119 | 259 kW |
| 6 | 0 of 357 | 120 | 322 kW |
| 10 | 1 of 470 | 146 | 478 kW |

A threshold of 6 passes the test by chance, since 10 does not, and adds a quarter to the excess. The count is still an estimate, so this is no fix. Rejected.

## Returns in small rosters (K54, K59)

An exact-size subset needs a party that knows who wants to return, and moves are private. A biased coin needs none, so that was built as an experiment: a home abstains with probability 1/4 and then counts twice, or with 1/8 and counts four times.

**Both pass** `InheritedPlanTest.aSmallRosterMeetsACapThatNeedsNearlyAllDefaultPlans` and `EarlierResultTest.mostHomesFollowAlternatingPrices`. With k = 32, one date of 192 homes and 256 alternating prices left no fewer than 8 homes under either.

It is not adopted yet. Two totals could then differ by 16 homes, or by 8, instead of 32. With 8, that is the promised limit itself. With 16 it looks safe, but one audited date does not show that, and the coin changes every search. It needs the full audit, the same coin in `SearchModel`, and the tests of quality.
Updates already use an exact-size subset. Leaving out fewer than k there was not tried.
