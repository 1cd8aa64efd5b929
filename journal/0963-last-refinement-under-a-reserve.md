# 0963: A refinement of four iterations spoiled a deferred result

**Found by** the measurements of 0962.

**How it showed.** Two of six runs of 600 homes ended at gaps of 4.7% and 5.0%. In one, the working peak was 603 kW after 196 iterations, then 1,132 kW, and 633 kW at the stop, which was committed.

**Cause.** A refinement was repeated with the last four iterations. Without a reserve the best total is committed before that. With one, the root keeps only an earlier, worse total, and commits the working one when the reserve ends.

**Fix.** If the limits are met and less than half of a refinement's iterations remain after a repeated one, the search stops with `budget`. Stopping after the first one too cut short a batch's iterations (`SearchLoopTest.aBatchGetsAllIterations`).
Keeping the best total too would take a second deferred token table at the coordinator.

**Left.** Under a reserve, a whole refinement that ends above the one before it is still committed instead of that.

**Test.** `RisingForecastTest.theLastIterationsDoNotSpoilADeferredResult` ended at 5.8% before.

**Cost.** Such a search has up to 22 fewer iterations.
