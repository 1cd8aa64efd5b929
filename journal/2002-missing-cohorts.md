# 2002: An annealing with missing cohorts

**Problem.** At 1,000,000 homes with a gateway killed, 15 samples were followed by 25 full moves ([1921](1921-million-homes-again.md)). About 5% of the cohorts missed each.
`SearchModel` now drops whole cohorts. It showed the same pattern on `heavy_tail`, but not on generated homes, so that run's cause is likely and not proved.

Cohorts that miss the first sweep make their whole move in the second. The root took that for the response to its last step, which spoiled the Hessian, and the steps then oscillated at their maximum length.

Polls per home, in all (and until 1%), at 200,000 homes with 5% of the cohorts and 1% of the homes late in each poll. Means of four runs, on tuning seeds:

| | generated | `mixed` | `heavy_tail` |
| --- | --- | --- | --- |
| Before the next three | 7.0 (4.9) | 9.9 (6.1) | 26.2 (19.2) |
| Only: learn nothing from that second sweep | 7.3 (5.0) | 9.4 (5.2) | 18.8 (13.2) |
| Only: a sample of 51 cohorts instead of 36 | 8.2 (5.6) | 9.9 (6.4) | 19.3 (13.9) |
| Only: steps of up to 1.3 in a sweep | 7.0 (4.9) | 10.0 (5.5) | 21.3 (16.1) |
| **All three, with 48 cohorts** | 7.4 (5.1) | 8.9 (5.4) | 15.0 (11.9) |

Two earlier changes together took the mean of eight runs of 240,000 homes from 16.5 to 12.0 polls; they were not measured apart.

- A bound that extrapolates the regret of missing homes was too high, and ended the corrections early. The last bound then showed the gap, which cost another sweep and bound. Such a bound now ends only corrections that have stopped gaining.
- The first sweep awaited every home, which took 10-12 s on real processes with 1% of them delayed and others offline. It now does so only above 2.5% slow homes. **The cost:** with 2% permanently slow homes, 40,000 need 22.4 polls instead of 17.8.

**The round at 1%.** Near 1%, a descent's estimated gap exceeded the true one by 0.1-0.5 points on five of eight workloads, so the round came up to two iterations late. The root now allows for 0.4 points.
On the recorded traces that publishes 2, 1 and 1 iterations sooner on three workloads; on three others it publishes above 1%, and the end of the descent still does so in time. It was not timed on real processes.

**No gain, and not kept.**

- Growing the sample to a quarter before the sweep: 8.1, 9.6 and 15.3 polls.
- Skipping the second sweep after a complete first one: 0.5 polls at 400,000 homes, but homes abstain if the date has earlier rounds.
- At 40,000 homes, a colder start, faster cooling, faster shrinking and more final noise each changed the 33 iterations and 18 polls by at most 1.6 and 1.
