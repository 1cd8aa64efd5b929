# 2500: Partial revisions escaped the budget (V1)

A model tester found it ([2480](2480-open-gaps-in-budget-night-and-reserve.md)). Homes that redistribute their evening are novel in their load, so the budget did not apply, but their energy is not, so each run drew a split. The unrevised slots stayed the same unknowns.

**The audit** now also solves single slots, in which each distinct value of a home is an unknown. `RepeatedTotalsTest` does that for two slots that every home affects, and its seeded dates have partial revisions and restores.

**Fix.**

1. Every update must fit the budget in each slot that it changes by 50 W or more, novel or not. A set of a slot is a forest on its values, so an accidental return costs little and alternation costs a set each time.
2. A home that has exhausted an unfrozen slot makes no other update that is not novel.
3. A home that leaves its profile again is not novel if four slots equal a seen plan's. Otherwise two fresh runs gave the unrevised slots of the one home that was offline in the second.
4. It joins at most 1 + k/2 times without novelty, counted from its tokens. So neither small noise nor another `--lookahead-hours`, under which it cannot resolve its earlier plans, gives it more.
5. No split mixes homes that take four slots back to a seen plan from a plan, or from their profiles, with each other or with others that are not novel. The audit found this in 5 of 220 dates with k = 5, and 1 of 3 with k = 32: of the homes that one split had left out, each later one left out a third, and at last one.

| option | result |
| --- | --- |
| Count every split and coin that a home takes part in | Not built. From noon no plan of a rolling optimizer is novel (2321), so it would wait from about 16:00, and from 13:00 with k = 5 |
| The linear budget on windows of 8 slots | Not built. An hourly forecast has two dimensions there, and would last for 34 revisions, or 6 with k = 5 |
| **Wrong guess:** rule 1 alone | The audit left 2 of 48 homes at run 18. Exhausted homes stay at one value and still fill the splits with their evenings, so ever fewer homes change the morning. Hence rule 2 |
| **Wrong guess:** rule 1 for moves too | It stopped a cycle of three plans after about 25 moves instead of 30 or more. A move's delta does not depend on revisions, so the part's budget already covers it |
| **Wrong guess:** a join starts at 0 W | A load on a base of 0 W then used a set by joining. The profile is a value of its own |
| No update is novel if it returns in some slots | Not built. A car that the search has moved and that then needs less returns to its base load, so 40 such homes would all wait. Without it, a slot in which all homes but one return shows that home |

**What remains** is in the limits of privacy.md: a slot that few homes affect, noise in every slot, and scaling beside other revisions. The seeded dates audit slots only without outages: with them, the audit found one offline home alone in an unrevised slot, after a fresh run and an amendment.

**Cost.** A fresh run after partial revisions leaves k homes out, as one without revisions does. [2505](2505-audited-dates-and-cost.md) has the cost of an evening.

**Tests.** `RevisedFreshRunsTest`, and in `RepeatedTotalsTest` `partialRevisionsIsolateNoHomeInAnotherSlot` and `aFreshRunAfterPartialRevisionsDoesNotIsolateAnOfflineHome`.
