# 0600: False and stale bounds (C13, open in part)

**Found by** model testers of results and of histories.

| how it showed | cause | fix |
| --- | --- | --- |
| `rss-min-max` was `optimal` at 2-3.7 times an achievable cost | A quadratic model bounds no nonconvex cost | The gap of `rss`, `rmse` and `xcorr` is measured from their minimum |
| Found by reading: weighted costs could be `optimal` | Their bound takes the local terms as they are | They are not, unless the cost is separable |
| One home that left froze the certified gap at 12% | The bound with the larger coverage always won | Coverage counts only up to the connected homes |

**Tests.** `SearchLoopTest.aStationaryPointOfANonconvexCostIsNotOptimal` and `ClaimCoverageTest.theBoundKeepsRisingAfterAHomeHasLeft` fail at 25b67d8. Their scripts hold.

**Open.** A run that ends with estimates has no bound, so both `k7` scripts still fail. 0596 has the options. See `ClaimCoverageTest.aPeakRunWithAnEstimateHasABound`.
