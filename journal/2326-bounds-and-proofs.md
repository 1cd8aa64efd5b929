# 2326: Bounds and proofs gave one home's shiftable load (V4)

A model tester found it: an offline or waiting home is fixed in a proof, so two exact figures differ by what it can shift.

**Fix.** With enrolled homes, the root rounds bounds and proved shortfalls down to 5 kW. They stay true. The reported gap rises by up to 5 kW over the saving: 0.15% with 3,000 generated homes, and a few percent with 100.
Test: `FeasibilityDifferenceTest.proofsOfInfeasibilityDoNotMeasureOneHome`, which was an expected failure.

**Open: bisection.** An operator who chooses the limit still finds the threshold of a verdict, or of the rounding, in about 13 runs per side. The checkpoint in the ledger also has the exact figures.

| option, none built | why not |
| --- | --- |
| A fixed secret margin, or a fresh one per run | The first cancels in a difference, and the second averages out |
| A margin that is a keyed hash of the covered homes, from a secret word that each adds to its statistics | It would neither cancel nor average out. But a limit that is infeasible by less than the margin gets no proof, which is the usual case at a small transformer, and the search steers by those proofs |
| The same margin only in the published verdict | "Met" is the other half of the oracle: for one slot the search finds the lowest feasible cap to the watt (`dryRunsDoNotMeasureOneHome` uses only that) |
| A limit on the runs per date | Any limit below about 25 refuses ordinary use, and more than that suffices |

A search that meets every feasible cap answers whether a cap is feasible, and that depends on each connected home. So a complete fix must leave some feasible caps unmet, by a secret amount of a device's size.
