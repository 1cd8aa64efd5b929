# 0764: A price amendment paid twice for the morning (C5)

**Found by** a model tester of results.

**How it showed.** After 0597, a `price` amendment of a `peak` result with a lookahead still left 203 of 400 homes on a costlier plan.

**Cause.** The base repeats each short plan's morning in the lookahead, and the amendment inherited that rule.

**Fix.** From ledger format 6 on, the first run with prices switches the rule for itself and for all later runs of the date. What the lookahead had repeated until then stays counted, like a frozen slot (`FixedExtension`).
A host derives it from its token at the switch. The special cases of 0597 are gone.
- A home that revises to a longer plan takes that load out with its move, or the total would be wrong in slots that it has now planned.
- `--fresh` drops it with the shifts.
- A shift's hash keeps the first rule, so the publication guard measures the same distances.
- The next day's baseline subtracts the morning of the result at the switch.

| option | why not |
| --- | --- |
| Each home returns to its default plan's morning as a revised shift | Its status would tell the operator whether its selection changes the morning, and fewer than `min_movers` could never do so |
| A flag in the token for either extension | A home that returns to a default plan in the morning would still pay twice |
| A correction of the cost beside the total | The ledger could not verify it, and the cost would no longer follow from the total |

**Tests.** `PricedLookaheadTest`: the former expected failure, and three new tests with revisions of the plans' length, frozen slots and fresh runs. The random one passed 16 seeds, of which three are kept.

**Cost.** After the switch, no amendment can lower the repeated morning of short plans, as after a first run with prices. A new cap on those slots of the lookahead can therefore be unmeetable.
A host needs the plan set of its token at the switch to read later rounds, or else its backup.
