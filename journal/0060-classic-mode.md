# Plain I-EPOS on the one engine

**Problem.** I-EPOS's users need its results, on the cluster that runs the private search. Figures are mean final
variances on its gaussian, energy and bicycle data at fanout 4. The reference gives 4.58, 0.245 and 0.253 (20 shuffles).

| variant | gaussian | energy | bicycle |
| --- | --- | --- | --- |
| Private search, `min_movers` 2, 40 iterations | 7.12 | 0.288 | 0.284 |
| Exact best response and best subset; ties keep the working plan (10 seeds) | 4.91 | 0.234 | 0.418 |
| The same; ties go to the lowest index and the larger subset (20 seeds) | 4.68 | 0.237 | 0.282 |

Prices and damping do not reproduce I-EPOS, so a classic member gets the total and evaluates the objective. I assumed that
ties would not matter. Bicycle plans are small integers, and moves at equal cost are how the search leaves a plateau. The
other two columns differ only by their seeds.

**First iteration.** It must start from an empty total, and a move carries only deltas. So it is the join: the standard
profile is zero, the poll carries the subtree's sum, and each node opens its sum. Round 0 is I-EPOS's iteration 0.

**Refusal.** Classic requires `min_movers` 1, and a home cannot enroll with a floor below 2. That needs no new flag.

**What failed at 40,000 agents.** With adaptive timeouts, up to 71% of the agents missed an iteration on a loaded machine,
and each resumption restarted the iteration limit: 84 rounds with a limit of 39, unfinished after 280 s. A classic step
now waits 2 s and the count survives a resumption. Both together: 39 rounds, final after 200 s. Not measured separately.

**Cost to the default path.** On `mixed`, three seeds, the final totals have the same hash before and after. Model CPU
time per iteration, 9 alternating runs each: 103-128 ms before, 103-133 ms after. A poll has one more float and an empty
array.
