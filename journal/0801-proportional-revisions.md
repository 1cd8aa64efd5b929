# 0801: Proportional revisions reveal another one (D3's rest, T2)

**Found by** the audit, in `RANDOM` 710546 and `RANDOM_GRID` 121, 710629 and 830376. Their revisions lower every slot by 1-3 W, so all are multiples of each other.

**Promises.** (a) Totals are exact and readable. (b) An amendment counts all waiting revisions, if `min_movers` of them give a home a load and an energy that it has not had on that date.

**Claim.** Any system with (a) and (b) has this leak.

**Proof.** Let each home have one plan. First home 0 adds d and every other home h adds r(h). Then each other home adds c r(h), with c > 0. By (b) both amendments count everything, so by (a) the results differ by d + R and by c R. The first minus the second over c is d.

A client must know c, and that the others' changes are proportional.

Giving up (b) would need a test for proportionality. These were reasoned about, not built.

| option | why not |
| --- | --- |
| A linear keyed hash as the offer's id | The operator divides two ids of one home, and gets the ratio of its revisions |
| A hash of the offset's direction | No second flat revision would count, which is the bug of journal 0624 |
| A hash of the offset itself | It finds only c = 1 |

**Test.** `SubtractionTest.proportionalRevisionsHideAnother`, an expected failure.
