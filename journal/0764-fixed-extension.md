# 0764: A price amendment paid twice for the morning (C5, open)

**Status: built, landed and undone.** The fix below is not in the product.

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

**Why it was undone.** A model tester of the fixes found three regressions.

| how it showed | cause |
| --- | --- |
| A price amendment with a cap of 70 kW for 02:00-04:00 proved a shortfall of 59 kW, although the homes complied with 60 kW | The cap repeats in the lookahead, where the old morning could no longer move |
| After a lost disk and a fresh run, selections were unresolved | They needed the plan set of the switch |
| Revising homes were `selected` but answered `estimate` | Their counted load, which has the extension, equaled none of their candidates |

The last two are slips. The first is inherent: a repeated morning that can move is paid for, and one that cannot blocks a limit. We had seen that and wrongly taken it as a cost, but a false proof is worse than a costlier plan.
A fix needs a total that keeps the repeated mornings apart from the real load after midnight, so that limits see both and prices only the latter.
