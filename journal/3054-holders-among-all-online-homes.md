# 3054: Holders among all online homes

Fixes [2756](2756-too-few-online-for-holders.md): with fewer than about 1 in 1,000 homes online, 6,144 candidates often lack three holders.

**Fix.** One more widening makes every eligible agent a candidate. The coordinator then draws 24 per role among those that are online, so no list is scanned. It takes that step only if the widest list has lacked holders, as it takes the others.

| option | why not |
| --- | --- |
| Double the lists further | Each choice of a collector would scan up to the whole roster, per cohort |
| Draw again at the widest layout | With 2,041 zones, no draw suits every cohort |

**Cost.** In such a layout, members check only that their holders are eligible and on three hosts. That was already so for rosters of up to 6,144 homes, and an operator who disconnects homes is outside the model.
The leader lists the online homes once per iteration.

**Test.** `OfflineRosterTest.countsSixOfTwentyThousandHomes`, which counted none before. Not run on real processes.
