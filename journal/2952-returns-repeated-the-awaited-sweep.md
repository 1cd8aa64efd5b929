# 2952: Returning homes repeated the awaited sweep

**Found** in a cluster run of 200,000 homes of which many keep failing. Seven more awaited sweeps of 12 s followed the first, and 1% took 113 s.

**Cause.** Returns of 0.5% of the roster in one iteration restarted the sweep and awaited it. About 10,000 homes returned during each such sweep, which caused the next.

**Fix.** Returns leave a sweep as it is, because it polls all cohorts anyway. During the corrections they start a sweep that awaits nobody. A search that resumes after its bound or its stop still awaits the slow homes.

**Test.** `FirstGoodTotalTest.homesThatKeepReturningCostNoSecondAwaitedSweep`: 170 awaited moves until 1% before, and 1 now.

**Cost.** Slow homes that return during an annealing move only after its bound. Neither that nor the gain was measured on real processes or in the simulator.
