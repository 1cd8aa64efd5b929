# 2703: A root of 2,000 zones still exceeds 64 MB (X2's rest)

A heap dump of the root with 2,041 nodes and 144 slots, nearly all overloaded, had 78 MB live, of which about 19 MB are any home's.

| owner | MB | change |
| --- | --- | --- |
| Two scratch arrays per node | 9.5 | Allocated per call |
| The transport's buffer of the largest message | 4.7 | Dropped above 1/64 of the heap budget |
| The totals for an assessment | 4.7 | Only in conditional runs |
| The start totals of `MinimumGain` | 2.4 | Two numbers instead |
| Unpriced excesses | 4.7 | Empty for a node without any; no gain in this case |
| Multipliers, limits, bounds, prices, the certifier's copies, three totals | about 30 | None |

That removes 21 MB by arithmetic, and changes no result. A dump at the same point was not obtained: on three overloaded cores, two of three later runs ended without a search, the one that was logged at round 0 after two roots.
The third, of the same build, counted all homes and logged no error. So overload is the likely cause, but that is not shown.

57 MB live leaves no room for a round's messages in 64 MB, so `-Xmx512m` and the bound of [2301](2301-bounds-of-a-grid.md) stay. The rest would need limits and bounds that are stored as constants where they are.
