# 0012: Score plans from a sparse integer cache

**Problem.** `choosePlan` runs once per agent and iteration, with a budget of 1 us. One dense integer dot product over 12
plans of 96 slots takes 0.47 us on Java 17, and a choice needs two (prices and bound weights) plus distances.

**Method.** Thread CPU time per call, best of 40 passes over 5,000 homes of mixed, with bound weights, on Java 17. The
machine had a load of 20-70 on 32 cores, so these figures are rough.

| variant | us |
| --- | --- |
| floats, over the slot ranges in which plans differ | 2.7 |
| floats, one fused pass over a list of those slots | 2.1 |
| dense integers | 2.6-2.9 |
| dense integers, unrolled by hand | 3.3 |
| sparse differences from the first plan and cached distances, two passes | 1.7 |
| **the same in one pass, with a terminator instead of a counted loop** | 0.5, 0.8 and 1.6 in three runs |

The first guess, that arithmetic was the limit, was wrong: turning vectorization off changed nothing, and freshly
allocated plans of the same size were faster. That points to the latency of reading a dozen scattered arrays. The cache
is two arrays per home. Plan sets that do not fit it use the dense loop, which the fused pass made slower (2.5-3.9 us on
random plans, against 1.8-2.2).

**Approval** of 78 proposals takes 1.0-1.9 ms at the root. Other collectors only group indexes.
