# 2901: Homes that keep failing starved the search (S4)

**Found by** a model tester, with 40,000 homes. **It showed** as gaps of 1.3-4% at the cutoff in the simulator, and without a bound on 200,000 real homes.

**Cause.** Some failing home is always silent, so each update awaited 8 s in its roll call and 8 s in its poll. A home had to be up for that very attempt.
On the real homes, the last update began 17 s before the close and took 9.4 s, so the awaited poll for the bound ended too late.

**Fix.** [Updates overlap the search](2900-updates-overlap-the-search.md), and relays keep the replies meanwhile. A home that has failed twice is awaited for 8 s once per update.
The last update leaves the time of the bound. In a run's last minute with slow homes, the first move after a round gives that round a bound with the silent homes fixed.

**Tests.** `FieldTest.aRunWithHomesThatKeepFailingEndsWithinOnePercent` passes. Of seeds 1-80 of `ClaimCoverageTest.aShortRunWithChangingSlowHomesAndAStreamOfRevisionsHasABound`, none lacks a bound; seed 15 did before.

**Cost.** Polls rise where the search used to stand still: 37 to 109 per home at 40,000. Each new coverage of such a bound is a round.
