# 2021: With slow homes, a refinement beats an annealing

Replaces the choice of [1502](1502-slow-homes-answer-once.md) up to 160 cohorts.

**Problem.** From the gate to 1% took a median of 33 s at 3,000 homes, and 26-37 s at 40,000. A model of the refinement with a fifth of the homes slow needed only 41-45 iterations, or 12 s. The simulated run needed over 140.

## The protocol threw the slow homes' replies away

The root publishes a total when its estimated gap falls below 1%. The estimate lacks the slow homes' regret, so it did that every 2-4 s, first at a true gap of 13%. Each round voids the replies in flight,
so the slowest homes never moved. Their late replies also looked like a mass return, which restarted the cycle.

Seconds from the gate to 1%, `mixed`, 3,000 homes, seeds 2031-2035. The last two rows also ignore that false return, which was not measured apart.

| time between such rounds | | | | | |
| --- | --- | --- | --- | --- | --- |
| Any | 19 | 40 | 32 | 54 | over 55 |
| **8 s, the slowest answer that is awaited** | 20 | 14 | 17 | 18 | 19 |
| 12 s | 13 | 10 | 13 | 26 | 24 |

**Wrong guess:** that slow homes needed a higher rate of moves, because they answer so seldom. They needed only to be heard.

## Which search

An annealing cools for 5 s, stands still for 8 s while the slow homes answer, and corrects for 2-7 s. A refinement does all that at once, and a pause of the root costs it little, since the slow replies arrive meanwhile.
A new root also continues it, whereas it repeats an annealing's wait.

| 40,000 homes in 24 zones | annealing | refinement |
| --- | --- | --- |
| `mixed`, seed 2067 | 27.6 s | 17.6 s |
| `heavy_tail`, seed 2051 | 30.5 s | 19.6 s |

**Cost:** about twice the polls. So only rosters with over 4% slow homes refine, and only up to 160 cohorts, beyond which a poll of all of them takes seconds.
It also takes more iterations: in `SampledSearchTest`, 32,768 homes in cohorts of 512 reach 1% in 40, where the annealing took fewer than 20, one of which awaited the slow homes. That test's limit is now 40.
On overloaded cores, real runs of 12,000 homes without faults had at most 0.3% slow ones.

**What remains** of 18 s: 2 s for the update, the root's pause of 5 s, and about 20 iterations. A median of 6 s would need the slow homes to move before the gate.

## On new seeds

At aaa81030, all 14 runs of 40,000 homes ended within 1%, at a median of 0.14%. The nine that have a time took 5, 5, 15, 16, 23, 24, 32, 33 and 36 s. That median of 23 s is worse than the two runs above suggested,
and the seeds differ from those of the first six runs, whose median was 30 s. Polls rose from 34-157 per home to 76-212, because a bound that finds more regret starts a long second cycle.

At d921304b, `few_flexible` in 24 zones once took 143 s and ended at 0.93%: its zones have about 60 movers, and it gained most in the awaited polls. With the gate at the start, five runs of 3,000 homes took 0, 0, 0, 24 and 46 s.
One run of 3,000 homes on real processes took 10 s, and ended at 0.08%.
