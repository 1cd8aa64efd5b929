# 2103: The heap of a root with thousands of zones

**Problem.** `fleet benchmark --scenarios roles` runs the root and its collectors as homes with the launcher's options. With 22,000 homes in 2,005 zones, the root ran out of its `-Xmx64m` when it loaded the baseline.
Every successor would have died there too, so such a run could never start on real homes. [1821](1821-thousands-of-zones.md) had measured only stand-ins, whose heap is large.

A heap dump showed no single cause. The search holds about 12 KB per zone in vectors of 96 slots, 7 KB of them for the node's limit, and twice that while a baseline replaces the search.

| option | outcome |
| --- | --- |
| Share the limits' scratch arrays, and drop the old search first | Not built. It saves a quarter and the second copy, but an iteration's proposals and earlier totals come on top, and 1,000,000 homes can have 8,500 zones |
| A home declines to be the root if its heap is too small | With the defaults, every home would decline |
| A higher `-Xmx` alone | The serial collector [fills it before it collects](0250-resident-memory.md), in every home. The buffers for slow clients are shares of it too |
| **`-Xmx512m` and a budget of 64 MiB** | The buffers are shares of the budget. Once a second, the host collects if it uses over 40 MiB and over 1.5 times what was live |

With 2,005 zones the run now ends at a gap of 0.24%. The root had 66-73 MB of live heap, 25 KB per zone, and a peak of **258 MB** resident. Its full collections took 0.15-0.2 s every 2 s. The largest collector had 138 MB.
So the target of 128 MB is missed there, by the root twofold. At that slope 8,500 zones need 230 MB of live heap; that was not run.

Without a grid, at 8,000 homes, the peaks are unchanged: 136 MB for the root and 135 MB for a collector, in two alternating runs each on a loaded machine. That also misses the target, by 6%; about 100 MB of it is not heap (0250).
