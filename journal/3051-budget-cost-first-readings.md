# 3051: The budget of changes cost first readings

**Found** by nine seeds ([2758](2758-sweep-of-new-seeds.md)), in which a delivery run lacked healthy homes' readings. In all, some homes stated that they were over their budget.

**Cause.** After a restore no reading is novel, so two rules of [2500](2500-budget-per-slot.md) applied: a home with an exhausted slot makes no update, and nor does one at its profile that has used its joins.
Moves or fresh runs on the day before thus lost a home's readings for good: 48 of 48 in the test.

**Fix.** Those rules stop a home from filling split after split. First readings are counted once, so they now need only fit the budget of each part. A home that has lost a seen plan cannot tell, and keeps all rules.

**Wrong guess:** keeping the budget of each changed slot. One of 48 homes still waited; a reading can equal a plan in one of 96 slots by chance.

**The checker was wrong too.** In three seeds, two lost runs left homes one set, and their corrections or withdrawals returned to seen values. That is the repetition that the budget exists for, and nearly all those homes stay counted at earlier readings.
`DeliveryChecker` now excuses a home only if it states that it is over its budget and the checkers' own model of the seen totals allows that. It must still be reported as waiting.

**Cost.** A slot can have one repetition more than 1 + k/2 sets hold.

**Test.** `ChangeBudgetUseTest.freshRunsDoNotCostTheFirstReadings`.
