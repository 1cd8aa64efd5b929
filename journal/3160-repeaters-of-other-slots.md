# 3160: Repeaters of other slots lifted a slot's budget

**Found by** a model tester, on real processes. In a zone with k = 5, seven groups of 10 homes each toggled a load in their own hour. The totals gave 60 of 70 named homes' loads, against none before [3081](3081-slot-budget-by-sum-size.md).

**Cause.** 3081 derives 2(n - 1) repeaters from the unknowns of one slot, but the coordinator counts the repeaters of all slots. It cannot count per slot without learning the slots.

**Fix.** An update exceeds a slot's budget only if all of these hold, so it passes the rules of both [2860](2860-budget-of-repeated-slots.md) and 3081:

1. Its sum has enough repeaters (3081).
2. It is novel, and the home's steps fit one linear budget in the repeated slots (2860).
3. They also fit one within 8 slots of each slot that exceeds its budget. Start times or revisions elsewhere in the day then no longer make a toggled load independent.

An update that is not novel again waits if the home has an exhausted slot (rule 2 of 2500). The radius of 8 was the only one tried. With k = 32 nothing changes.

**Options.** Five simulated groups of 10, half of each toggling before each of 22 amendments. The cells are the homes of 50 whose load the counted toggles determine, for one seed; random halves have two.

| rule | alternating halves | random halves | beside new start times | beside a cycle of 5 plans | beside revisions of adjacent slots | honest homes of 30 waiting, most in 10 revisions |
| --- | --- | --- | --- | --- | --- | --- |
| 2860 | 0 | 50, 44 | 50 | 50 | 50 | 5 |
| 3081 | 40 | 50, 50 | 50 | 50 | 50 | 0 |
| Conditions 1 and 2 | 0 | 50, 44 | 50 | 50 | not run | 5 |
| The same without novelty | 0 | 50, 44 | 50 | 50 | not run | 5 |
| One test, on the repeated slots of the window | 0 | 19 | 19 | 19 | 50 | 15 |
| **All three** | 0 | 19, 25 | 19 | 19 | 50 | 1 |
| No exception (2500) | 0 | 19, 25 | 19 | 19 | 19 | 30 |

The last four histories have random halves. Without novelty, the cycle's homes made 485 revisions instead of 2860's 297, so that rule is not within 2860's.
3081's zone of 16 homes that toggle in turn now leaves no home in 12 dates, against 1 of 12.

**What remains.**

- With random halves, even 2500's rule leaves homes. They reach their budgets at different times, so later sums have few changes of a group's slot, which holders do not count. `groupsThatToggleTheirOwnSlotsAtRandomIsolateNoHome` is expected to fail.
- Revisions within two hours of a toggled load pass condition 3.
- No rule tried both closed the leak and counted every honest revision, so `allNewStartTimesAreCounted` is expected to fail again.

**Cost.** Of 30 honest homes, at most 1 waits in 10 revisions and 7 in 16 (2860: 5 and 5). If half have only an appliance, up to 5 wait in 8 revisions, as with 2860. With 3081 none waited in 10 and in 8.
On real processes, the history of 2860 ends with 22 of 120 homes waiting (2860: 17 and 19; 3081: 0 and 1), and the tester's groups give no home.

**Tests.** `RevisedStartTimesTest.repeatersOfOtherSlotsIsolateNoHome`. Both of its cases fail with 3081's rule, and the one with new start times also with 2860's.
