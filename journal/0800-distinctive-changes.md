# 0800: No protocol hides a distinctive change (D11)

**Found by** the decoder of journal 0361.

**Promises.** (a) Totals are exact and readable. (b) Round 0 has the default plans. (c) If all homes are connected, a first `price` run gives each its cheapest plan.

**Claim.** Any system with (a) to (c) reveals some homes' changes, without their names.

**Proof.** Let every home have one cheaper plan, and let home 0's differ from its default only in slots that no other home changes. By (b) and (c) the inputs determine round 0 and the result. By (a) their difference in those slots is home 0's change.
It is enough that its four steps fall where no other home has one. No rule that counts movers applies, since all homes move.

That does not force the rest: the many small sums of collectors, and the root's working totals. Larger sums are the attempt on those. With 2,000 generated homes and seed 4311, one run each:

| `min_movers` | smallest opened sum | homes recovered by step matching |
| --- | --- | --- |
| 32 | 55 | 1 |
| 128 | 131 | 0 |
| 512 | 513 | 0 |

One home is too few to show a rate, and this run did not record the peak. A larger minimum also keeps more late homes waiting, so the default stays. Hiding the sums from the root and the collectors needs approval by secure computation,
which was not built.

**Test.** `RemainingExposureTest.stepMatchingRecoversNoChange`, an expected failure.
