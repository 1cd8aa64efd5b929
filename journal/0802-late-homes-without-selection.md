# 0802: A few late homes still get only a recommendation (C6)

**Found by** the review in journal 0430; journal 0626 has the attempt that was undone. Nothing more was built.

Under `price`, a round that counts the shifts of fewer than `min_movers` late homes differs from the last in those homes alone, unless others leave their cheapest plans. So their selection must add no shift to the total.

Journal 0790 makes that possible with a plan other than the default: the home takes its recommendation as its reference. Its token then names that plan with a shift of zero, and needs no sum.
That takes a third kind of chain element, a token in the answer to a roll call, and a round that the root has not ordered. `--fresh` would start such a home from its recommendation.

The home would follow the same plan as today, and the total would count the same profile. It would gain a backup at the ledger, and the source `selection`.

**Test.** `JoinFaultTest.givesAFewLateHomesASelection`, an expected failure.
