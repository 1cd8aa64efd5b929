# 0182: Recommendations

**Problem.** A home that a run does not count needs a plan, and such homes cannot coordinate. The prices come from the
committed total: the ledger has it for a home that missed every poll, while the search's own prices are in an opaque checkpoint.

8,000 homes per workload in `SearchModel`, with one seed. Some are held at their default plans during the search, and then
follow a rule. The figures are the peak's excess, in percent, over a search with all homes.

| workload | left out | default plan | best response | random among the nearly best | random count | **random count and discount** |
| --- | --- | --- | --- | --- | --- | --- |
| mixed | 1% | 0.51 | 0.94 | 1.02 | 0.49 | 0.48 |
| mixed | 10% | 17.8 | 17.3 | 22.5 | 14.8 | 14.0 |
| mixed | 40% | 75.6 | 36.5 | 48.6 | 42.5 | 39.5 |
| duplicates | 10% | 6.0 | 22.5 | 15.6 | 9.4 | 5.8 |
| duplicates | 40% | 77.7 | 73.3 | 47.3 | 55.6 | 43.1 |
| flexible | 1% | 0.43 | 1.98 | 1.58 | 0.43 | 0.43 |
| flexible | 10% | 3.2 | 35.3 | 23.7 | 9.5 | 3.4 |
| flexible | 40% | 55.6 | 64.7 | 74.8 | 47.4 | 41.4 |
| inflexible | 10% | 7.3 | 6.2 | 6.5 | 5.4 | 5.3 |
| heavy_tail | 10% | 20.8 | 12.3 | 15.5 | 14.2 | 13.4 |
| heavy_tail | 40% | 72.3 | 29.1 | 35.6 | 43.0 | 42.7 |

- *Random count*: the home assumes that K homes make its change, with K log-uniform from 1 to the roster size.
- *Discount*: decreases count with a uniform random weight. This column smooths the peak by 5%, and the others by 1%.

**Wrong guess:** that drawing among the nearly best plans prevents herding. An optimized total is flat, so almost any
move raises some slot, and that rule was worse than not moving in 7 of 15 cases. The chosen rule was worse in one, by
0.26 points. It was picked from 21 variants on this same data. A fixed discount of 0.1 without the random count gains more on
`heavy_tail` at 40% (27.0), but loses on `flexible` at 40% (64.7).
