# 2505: Audited dates, and the cost of an evening

**Dates.** `RepeatedTotalsTest.aSeededDateIsolatesNoHome` mixes fresh runs, whole and partial revisions, prices, offline homes, restores and deliveries. It solves every part, and on the half of the dates without outages also two single slots.

| k | homes, runs per date | seeds | below the limit |
| --- | --- | --- | --- |
| 5 | 24, 32 | 2000-2199 | None left one home |
| 32 | 96, 128 | 2000-2028 | None left fewer than 8 in a part. **One left one home in a slot** (2014). One stopped before its audit, at the status of a home that had been offline (2011), untraced |

In 2014, after many fresh runs, an amendment with novel plans counted every home but one, which stayed at its profile, probably for its budget. Any home that is missing from a sum of others that all repeat a slot shows there: `aReturnOfAllButOneHomeBesideARevisionDoesNotIsolateIt` is expected to fail. So the target of 8 homes is not met for single slots.
A date with k = 32 takes about half a minute, so 1,000 were not run. The audit is a random search, not a proof.
Before the last refinement of the splits ([2500](2500-budget-per-slot.md)), 3 of 120 other dates with k = 5 left one home in a slot. Two were traced. One mixed two groups, which is fixed. In the other, ever fewer homes made a scaled change of the slot, which the rule does not see. So expect a slot of one home in under 1% of such dates, not in none.

**An evening.** `RollingEveningTest` has 24 rolling amendments from 16:00. Before each, half of the homes revise the next two hours, and every tenth of those toggles 1.5 kW at 22:00. One seed, in the simulator:

| homes, k | waiting: mean, most | mean peak of the instructions | its distance from the committed peak | missed caps |
| --- | --- | --- | --- | --- |
| 120, 32: d1a85489 | 9.8, 63 | 110.0 kW | 229 W | 0 |
| now | 9.8, 63 | 109.1 kW | 246 W | 0 |
| 120, 5: d1a85489 | 0, 0 | 110.8 kW | 0 | 0 |
| now | 7.5, 14 | 112.0 kW | 1,271 W | 0 |
| 3,000, 32: both | 0, 0 | 2,682 kW | 0 | 0 |

With k = 5, about as many homes wait as toggle, since a slot may change three times. With k = 32, a toggling home makes about 12 changes, within its 17. The search also differs between the two versions.
The cap had a margin of about 7%, so missed caps say little. The gap to a bound, and 40,000 homes, are not measured.
