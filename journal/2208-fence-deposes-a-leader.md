# K49: a fenced recovery deposed a leader that had a quorum

**Found by** a model reviewer (1943).

**Cause.** A recovering replica that reached only half of the voters took a timeout of its barrier for a missing quorum.

**Fix.** It first asks the leader to confirm its term with a quorum, which needs no disk.

**Test.** `DemotionTest.recoveryDoesNotDeposeALeaderWithAQuorumThatItCannotReach`. **Cost:** one more call before a fence, which takes up to 1.5 s if a voter is silent.
