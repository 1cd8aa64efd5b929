# 0798: No protocol hides one home's change between two dates (D9)

**Found by** a model tester of privacy.

**Promises.** (a) A total is exactly the sum of the counted plans. (b) If all homes are connected and punctual, round 0 counts each at its default plan, and every round at one of its plans. (c) A client can read a total of each date.

**Claim.** Any system with (a) to (c) has this leak.

**Proof.** Let each home have one plan. On the second date, home 0 adds d and the others repeat theirs. By (b) both dates count exactly these plans, so by (a) the totals are S and S + d. By (c) a client subtracts them.
The argument uses only inputs and outputs, so masks, sketches and random choices cannot change it. Hiding round 0 does not help either, since every round has these totals.

| give up | result |
| --- | --- |
| (a) | Noise of the size of a home's load in every total |
| (b) | Count a home at its previous day's plan until `min_movers` have changed. It must cover every earlier date, as loads repeat weekly, and a punctual home becomes an estimate |
| (b) | Omit `min_movers` random homes each day. With repeated plans, each day is then an equation of journal 0799 |
| (c) | Refuse the second run |

The client must know by other means that the others repeated their plans, and which home did not. The totals alone do not say so.

**Test.** `SubtractionTest.repeatedDefaultPlansHideAChangeOnTheNextDate`, an expected failure.
