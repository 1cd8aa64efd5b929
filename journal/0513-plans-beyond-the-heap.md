# 0513: Stored plans need not fit the heap (B9)

**Found.** A model tester of the household interfaces. Valid submissions exhausted the 64 MB heap, also at each restart.

**Cause.** The budget was per date, and every version of a loaded date stayed in memory.

**Fix.** The index holds versions by soft references, and reads an evicted one from its segment. Only an agent's newest version of up to 32 KiB and
imported plans are never evicted. Segments are read one frame at a time.

**Not chosen.** A budget for all dates would lower the documented limits, and a store that already exceeds it would still not open.

**Test.** `HomeDeviceIT.storesAndServesMorePlansThanItsHeapHolds`.
