# 1602: A reserve for the update at the gate

**Problem.** Fewer than 32 waiting homes of a zone could be neither counted nor moved. Under field conditions 2% of the homes revise and a few are late, so that was every run of 120 homes,
and would be about every second zone of 1,667.

No scheme avoids it while round 0 is exact. If round 0 and the result both count all punctual homes at their own energy, their difference is the energy of the few others.

| option | why not |
| --- | --- |
| Put the waiting homes into a sum of novel moves | Moves keep their energy, so they hide the load alone |
| The same, with k/4 homes that change their energy | I5 would permit it, but each opened sum has k changes per part today. And 1-7 homes would still wait |
| A revised home goes on moving among its withdrawn plans | The total would show a saving that nobody follows, and latecomers have no such plans |
| Every update keeps a reserve for the next | 32 homes per zone would wait until the last one, which may not fit |
| A reserve of exactly 32 | One of them that goes offline strands the other 31 |
| A reserve in every zone | A run with every home present would lose its exact baseline |

**Choice.** If a zone lacks a home at round 0 and the gate is later, 40 random homes stay at their standard profiles until the gate. They are novel and change the same parts, so they can be opened alone, and any other home joins them.
As many must remain, so a zone needs 80.

| seven workloads, seeds 701-706, 120 homes, with deposits | without | with | 61810fa6 |
| --- | --- | --- | --- |
| Homes not counted at their instruction, median | 7 | 1 | 7 |
| Gap: median; mean; worst | 11.3%; 27%; 155% | 7.4%; 19%; 109% | 7.2%; 26%; 154% |

It was worse in 13 of the 42 runs, by up to 10 points on `few_flexible`, where fewer than 32 homes can move at all.

**Costs.** The baseline has 40 more standard profiles per such zone. A ledger that is down from the gate on leaves those homes without a selection. So does a gate's update that does not fit,
which is likeliest where the search saves nothing; none of these runs had that. Homes that revise after the gate still need 32, and so do those of a zone that was complete at the start.

**With the sampled search** (c7c60b8), on the same seeds: at 120 homes a median of 8.2% against 7.2% for 61810fa6, and at 3,000 homes 0.31% against 0.24%, with 37 of 42 runs within 1% against 35. The median run leaves 1 and 0 homes uncounted,
so the rest is the search's. Of seven runs of 40,000 homes in 24 zones, `few_flexible` still ends at 1.4%. **Wrong guess:** that waiting homes caused that miss. None waits; a zone has only 27-46 movers.

**The reserve is not random.** It was at first, and the figures above are of that version. A review (1702) showed that each date's round 0 was then a new equation in the same default plans, so that
119 dates would give all of a pilot's. It is now the zone's first 40 punctual homes. If one of them is absent, two dates differ by its substitute, as they would by the absent home without a reserve.
