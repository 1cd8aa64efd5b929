# 3024: A root of 2,000 zones still exceeds 64 MiB (X2, open)

`SearchHeapTest` measures the search alone, with 2,000 overloaded nodes and 144 slots: 35.4 MB. One curve per node is 2.3 MB. It would have to fit about 13 MB.

A violated limit now stores a margin instead of two curves of bounds, and only its unpriced excesses that are not 0. That leaves 30.7 MB. Three seeded histories with a grid commit the same entries as before. The cost in CPU time was not measured.

The rest is the limits and the multipliers, with two curves each, and one each for the prices, their two averages, the best prices, two totals and the signals. It needs sparse or 32-bit curves throughout the search, which changes its results.

Case X2 no longer reaches the search: in two runs, none of its 12 online homes was counted, and the case does not check that. Its two roots had 35 and 42 MB live before any search.

**Test.** `SearchHeapTest.fitsTheHeapBudgetOfAHome` is an expected failure.
