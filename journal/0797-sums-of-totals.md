# 0797: Four totals gave an offline home's shift (D16)

**Found by** a model tester of privacy.

**How it showed.** One price run moved the morning's homes, a second the evening's, and a third both, with one home offline. First plus second minus third minus round 0 was its shift.

**Cause.** The guard compared pairs. Under `price` a home's choice is a function of the prices, so earlier totals predict a later one.

**Fix.** Sketches are linear. Under a separable cost the root compares a new sketch with all 6,561 sums and differences of the last eight. Round 0 has the sketch 0, so any multiple of it is covered.
A home adds up to one term per total, so for k totals the check proves 2/k of `min_movers` homes.

**Cost.** Such a total is withheld like one that is close to a single earlier total: some homes keep a costlier plan.

**Why some cost is necessary.** If every connected home takes its cheapest plan, an offline home keeps its plan, and totals are exact, then the inputs determine all four totals, whatever the protocol.

**Open.** Coefficients other than 1 and -1, and older totals, are not tried. In general this asks for the sparsest vector of a linear span.

A restore loses the sketches, so the lost run's change minus the repeated run's gives the shift of a home that is absent in one. The root then knows nothing of the lost totals, and only homes that hold still at random can hide it.
To have `min_movers` of them among an unknown share of movers, about three times as many must be drawn in every repeated `price` run, absent home or not. In the script's 100 homes that leaves no sum to open. It was not built.

**Test.** `SubtractionTest.fourTotalsIsolateNoHome`.
