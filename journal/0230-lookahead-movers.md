# Lookahead movers are counted separately

**Problem.** A short plan is extended by a public rule. Subtracting a sum's morning from its lookahead therefore removes all short
plans, and a pool of 32 movers with one long plan showed that home's change. 0200 left this open, and guessed that requiring 32 per pool
would stop a mixed roster from moving. That guess was half right.

A reply's mover flag now has a second counter in its upper 32 bits, so replies do not grow. Holders release a delta only if that count is
0 or at least `min_movers`, and the coordinator merges pools to reach it.

Simulator, 3,000 synthetic homes with 12 plans, of which the long ones have a car. Final peak in kW, mean of 3 seeds:

| long plans (peak before) | 40 (3,056) | 80 (3,230) | 200 (3,738) | 600 (5,628) | 1,500 (10,620) |
| --- | --- | --- | --- | --- | --- |
| No rule (leaks) | 2,310 | 2,312 | 2,315 | 2,318 | 2,913 |
| The rule, and less damping for long plans after a withheld sum | 2,515 | 2,527 | 2,393 | 2,329 | 2,949 |
| **The rule, and the poll after a withheld sum forbids lookahead changes** | 2,311 | 2,316 | 2,315 | 2,323 | 2,948 |
| Both | 2,311 | 2,316 | 2,316 | 2,324 | 2,949 |

I expected the lower damping to matter, and removed it: a few long homes that want to move block the sum, and only the ban unblocks it.
The rule costs up to 0.5% of the gap, where half of the plans are long.

A secret extension of short plans was not built. It hides nothing under prices, or when no short plan changes its morning.

**Joins.** A late long plan is named, so the long homes' cover share rises until 32 of them change. If all have been asked, one attempt omits the
long joins, so that they keep no short one out. A repeated round 0 needs 32 even if it would have none, since an absent home shows in the difference.

**Left.** A first join counts every long plan, even one that repeats its morning. A late long plan has 32 lookahead changes as cover, not 512.
