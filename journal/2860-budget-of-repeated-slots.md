# 2860: The budget per slot stranded homes with new start times

Fixed in [3081](3081-slot-budget-by-sum-size.md), which replaces the rule below.

A model tester found it: 120 homes with k = 5 drew new start times for a car and an appliance, over an unchanged base load. After 8 revisions, 97 waited.

**Cause.** A slot has only the values on and off, so its fourth change exceeded the 3 sets of [2500](2500-budget-per-slot.md), and that refused the whole plan.

**Partial fix.** An update that is novel in every part may exceed a slot's budget. It takes the slots that it changes and that have used more than half of their sets, and all of the home's steps must fit one linear budget there. Other updates are checked as before.

| option | waiting of 30 after revisions 1-8 | toggled load beside a novel evening |
| --- | --- | --- |
| Before | 0, 1, 7, 14, 17, 22, 30, 30 | Waits at its 4th change |
| Exempt novel plans | Not built | Unlimited, so totals of the homes that happen to revise would give it |
| **Wrong guess:** only the last step must fit | At most 1 | Never waited in 8 changes: one other slot that returns makes each step independent |
| All steps must fit | At most 2 | Waits at its 6th change |

**Cost.** Each further slot that returns with a toggled load allows it more changes. No audit covers many such slots; privacy.md lists it as a limit. 100 audited dates with k = 5 (seeds 5000-5099) left no home alone. k = 32 was not measured.

**Still open.** On real processes, the tester's case has 0, 2, 12, 11, 15 and 17 waiting after revisions 3 to 8, instead of 14, 41, 61, 72, 78 and 97. The instructions differ from the total by up to 9.6 kW instead of 44 kW.
They were not traced. Probably many have only an appliance, return to an earlier plan by chance, and meet rule 2 of 2500, which only a split needs. A home cannot know whether one will be drawn, so it would have to state that case separately.

**Tests.** `RevisedStartTimesTest`, whose `allNewStartTimesAreCounted` is expected to fail.
