# 2155: An amendment changed frozen slots of instructions (W1)

**Found by** a model tester. An amendment changed frozen slots of 79 of 100 instructions, and tripled their peak, while the total stayed.

**Cause.** A run's moves are limited to candidates that share the frozen slots. But the host chose the instruction again under each new round, among all candidates that agree until now.
A first fix preferred the candidate nearest to the counted plan in the frozen slots. That held for counted homes, but a waiting home still jumped: to the nearest candidate, or at its standard profile to the cheapest.

**Fix.** One rule in `HomeSchedule`, where the followed candidate is known: a choice that is not the counted plan in every slot that has not elapsed must share the followed candidate's frozen slots.
"Only toward the counted plan" by a norm was the wrong guess: a nearer candidate can still raise a slot above both, and the operator has no figure for it.

**Test.** `FrozenSlotsTest`, 40 seeded afternoons with counted, revised and uncounted homes. 7 failed before.

**Cost.** A waiting home's choice is computed twice when a round would change it.
