# 2000: Prices skip totals that differ by few homes

**Problem.** [1944](1944-review-of-curved-prices.md) found priced totals of a small zone that differ by one home, whose change the prices then show.
`PriceExposureTest` repeats that method on 400 zones of 12 generated homes, limited to 60% of their default peak: 503 such pairs, of which 58 correlate above 0.8.

| option | result |
| --- | --- |
| More dither, or coarser prices | Not built. The prices exist to tell an 11 kW charger whether it fits, so noise that hides one defeats them |
| A masked fingerprint of each plan, from which the root counts the differing homes exactly | Not built. It would also tell the root which sums share a home, which it does not know today |
| The root estimates the homes in a difference, and prices a near total as the earlier one | 19 -> 6 of about 120 pairs in 200 such zones |
| **The same, and a total near a replaced one gets the same replacement** | 19 -> 2; in the test 58 -> 5 of 483 |

The estimate divides the steps of a difference by those per mover of the last proposal. Rejected sums take the same path, as the total that they would have led to. Approvals still use the exact totals.

**Cost,** without and with it, in `SearchModel`:

| | without | with |
| --- | --- | --- |
| Gap in %, geometric mean of 56 runs on the seven workloads: 120 homes; 600 | 1.20; 0.77 | 1.17; 0.78 |
| Limits missed of 200 zones of 12 homes, many infeasible: generated, `mixed`, `flexible` | 50, 18, 2 | 47, 18, 1 |

**Wrong guesses.**

- The lower of two estimates, by steps and by squared norm, left 3 pairs instead of 5. But equal homes move in one direction, so their norm grows with their number, and 61 of them missed their optimum. The norm now serves only dense differences.
- A threshold of 0.7 k for every k raised the gap at 120 homes to 1.29%. A threshold of 0.9 k hid no more than 0.7 k.

**What remains.** A home that changes 15-20 steps looks like four homes. Only pairs are compared, and a new root has no history. A sum of five changes in which one charger dominates shows that charger in the prices, as it does in a total.
