# 1167: Large sites as proposals of their own (C10, open)

0772 supposed that a fix needs each exposed site's move to be opened alone, so that the root can approve it without 31 others.

**Attempt, built in `SearchModel` only.** Each move of the six sites went to the root as a proposal of its own. Of seeds 1-40 of `SearchQualityTest`'s problem, seed 7 is missed with that and without it, and no other.

So the pools are not the cause in that seed. The protocol was not changed, since this would also disclose each such move to the root. I did not trace the seed further.

**Test.** `SearchQualityTest.aFeasibleLimitIsMetWithSixLargeSites` stays an expected failure.
