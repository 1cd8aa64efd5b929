# Review: what curved prices reveal

A model reviewer compared 7891512f with 2d04603b. **The new prices weaken I5, and the docs understate it.**

## Read only

The operator, gateways included, sees all prices; a home sees the city's and its zone's. They follow working totals, which the disclosure rule does not cover. Withheld runs expose their rounded input plus moves; the rounding still applies. The dither's seed is now just the total, so a known total has a known dither.

## Run: `SearchModel`, generated homes

1. **Most slots are priced,** not only those near a peak: a median of 96. Logarithms give a 12-home zone's total, up to a constant, within a median 1.6 kW RMS. Correlation: 0.89; formerly 0.37 (linear, k = 5 everywhere).
2. **Two priced totals differed by one home** in 40 of 150 such zones (k = 5); formerly in none. In 10 of 76 pairs, the price difference correlated above 0.8 with that unnamed home's change.
3. **Rejected sums enter the multipliers without dither, which is new.** While the total is unchanged, three price vectors gave a linear combination of two rejected sums within 5 W, typically in 64 slots, in 179 of 198 cases (scalars fitted).
4. **Consecutive rejected sums can differ by one home:** 70 times in 12 runs with a very tight 12-home zone. The city's prices gave some changed slots within 5 W in 24. With 80 homes and k = 32, 12 of 13 differences of under 8 homes decoded. This decoder was given the dithered total, width and rate; a plain second difference failed.

## Run: `privacy`, old → new

The original workload is unavailable; these are generated homes.

| 2,000 homes | without faults | `--field` |
| --- | --- | --- |
| Seen totals | 5 → 3 | 7 → 5 |
| Fewest homes between working totals | 94 → 47 | 32 → 32 |
| Recovered by step matching | 0.1 → 0.25% | 0.2 → 1.7% |
| Least fit error, W | 1,184 → 561 | 381 → 340 |
| Median fit error, W | 8,318 → 2,426 | 6,681 → 2,027 |

The fit is linear, so it understates the exposure. `--year`: 5% of the homes expose 4.8 → 5.8%; R² barely changes. I skipped 500 homes.

## Remedy

A 15-line patch dithers the rejected sums. Finding 3's error becomes 0.7-1.1 kW, and no difference decodes within 5 W. Findings 1 and 2 remain: a charger exceeds the dither.

Search tests: 99 pass, one aborts, and **`aFeasibleLimitIsMetWithSixLargeSites` fails**; it passes unpatched. On seeds 1-100, both versions miss four. I changed no test.

The patch is applied. Without it, step matching recovered a change of one of 500 homes from the rounds alone in `RemainingExposureTest`; with it, none. That is one seed, not a guarantee.
It also moved two tests: the added cap now passes on 60 seeds, and six large sites fail on seed 7, as on 4 of 100 with or without it.
