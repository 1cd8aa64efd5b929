# D12: a restore revealed a home's load after midnight

**Found by** a model tester of privacy. The lost round 0 minus the repeated one gave an offline home's lookahead. With exactly 32 short plans, two restores omitted the same homes.

**Cause.** The homes that are omitted after a restore had to hide only the energy, and short plans were taken first.

**Fix.** Beside an unknown offer, `min_movers` lookahead changes stay outside, or none is opened. A zone with fewer than twice that many joins without its
lookahead (journal 0620), and no later batch of that date opens one. Giving the unknown offer the lookahead trait was not enough: it would count as one of the 32.

**Limit.** Two restores draw the omitted homes independently. Two draws of 32 among 64 differ in 32 homes on average, not for certain.

**Test.** `BatchRuleTest.leavesOutMinMoversLookaheadChangesAfterAnUnrecordedBatch`. Both scripts held, once each. Several zones were not tried with a restore.
