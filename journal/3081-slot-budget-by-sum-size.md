# 3081: A slot's budget depends on the size of the sum

This rule alone leaked; [3160](3160-repeaters-of-other-slots.md) adds conditions to it.

**Found by** a model tester (2860): 17 of 120 homes in zones with k = 5 waited after 8 revisions of their start times. The audit then showed that 2860's exception for novel plans was a leak, also with k = 32.

**The audit.** Every home toggles a load of its own in each revision, and draws new start times for a car and an appliance. Before each rolling amendment, some random homes that do not wait revise. `PrivacyAudit` solves the toggled slot after at most 96 amendments.

| k, homes, revisions per amendment | with 2860's exception | now |
| --- | --- | --- |
| 5, 30, 15 | One home in 3 of 3 dates, at the 31st run | None in 3 |
| 5, 30, 5 | The same | None in 3 |
| 5, 16, 2 | One home in 12 of 12 | **One home in 1 of 12** |
| 32, 72, 36 | 3 or 4 homes in 2 of 3 | None below 8 in 3 |

With 1 to 4 revisions per amendment in zones of 16, 20 and 30, one more of 12 dates left a home, again among 16. Every reported remainder was in the single slot, and none in a part, which I5 is about.

**Cause.** In one slot, new start times *are* a toggled load, so no test of a home's own plans separates the two in four changes. The budget of 1 + k/2 sets assumes that each sum has only k homes. The tester's sums had 30, and a total is one equation however many homes it changes.

**Fix.** The exception is deleted. A home that needs n sets of a slot, more than it has, states that its sum needs 2(n - 1) repeaters: the k under which it would have them. A repeater takes slots back to a seen plan, so homes with new forecasts fill no such sum. Waiting homes add up until there are enough.
The limit is the default's 17 sets, so k = 32 has the rule of 2500 again. A home that would fill a split with an exhausted slot states the same number.

| option | outcome |
| --- | --- |
| 1 + k/2 sets (2500) | No home in 12 dates of 16 homes, but 97 of 120 honest homes waited |
| 4(n - 1) repeaters | Up to 29 of 30 honest homes wait from the 13th revision |
| 3(n - 1) | Up to 27 of 30 from the 17th. It also left one home in 1 of 15 dates |
| **2(n - 1)** | At most 1 of 30 in 24 revisions |
| Each home adds up 1/m over its sums of m homes | Not built. It is the exact bound, but a home does not learn m |
| No limit of 17 | Not built. Many honest repeaters would let a few homes toggle all day |

**What remains.** Among z homes that all toggle, sums that are each just large enough have about 0.6 + ln(z/5)/2 equations per home, which can exceed 1. The failing dates had only about 14 totals for 16 homes, so chance contributes; they were not traced.
`aSmallZoneWhoseHomesToggleInTurnIsolatesNoHome` is expected to fail, as 2 of its 12 seeds do. Without new start times, where 2860's exception granted only 5 changes, the earlier rule also left one home in 1 of 12 such dates.

**Honest revisions.** On real processes, the tester's case had no waiting home in one run, and one of 120 in another, untraced; before, 17 and 19. Simulated, if only 8 of 30 homes revise per amendment, up to 14 wait for a few amendments, against up to 10 before. In a zone of 16, most can wait from the 15th revision.

**Cost.** With k = 32 and 72 homes that all redraw their start times, the first waits at revision 29-35 (before: 29-44), and 2-9 wait at revision 48 (before: 1-3). In a small zone, the operator learns how often a home has repeated its most repeated slot, once that is beyond the budget.

**Tests.** `RevisedStartTimesTest` and `UpdateSelectionTest.aRepeatedSlotNeedsItsNumberOfRepeaters`.
