# Two faulty roots left a run without any home

**Found by** a simulator sweep: `RANDOM_ENROLLED` 920562 (journal 0860).

**Cause.** A root is a member too. The first released round 0 with ten enrolled homes at `min_movers` 4, and was excluded for its damaged total. The second split that group into five and five, and was excluded as well.
Each group now lacked a faulty member and was too small to split, so `BatchRule` rightly permitted no batch. With fewer than twice `min_movers` homes with plans, one faulty root was enough.

**Fix.** If a zone has no batch without them, the coordinator polls the faulty members of its released groups for their offsets. The holders check those replies like any other.
The devices stay named, take no role and do not move. After three batches of an epoch have lacked one, it is no longer polled.

Opening the group without the root would be simpler. But the operator has seen the refused total, which may differ from the right one in a single bit, so it would learn the root's plan.

**Limit.** A member that disconnects for good, or whose replies fail too, still blocks a group below twice `min_movers`, as the privacy rule requires.

**Tests.** `FaultyBatchMemberTest` depends on no timing; `ScenarioTest.homesJoinAfterTwoFaultyRoots` was an expected failure.

**Cost.** None without a faulty device.
