# 1620: What two dates say about one night

## Problem

One wrong answer was open: offline on a new disk, tomorrow's plans may include today's default night or the selected one, and the inputs are the same.
The seeded histories made no request offline, learned no run late and had no wrong clock. A model tester then spent an hour on real processes and reported 18 findings about a home's plans.

## Choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which night offline plans include | Either default, since each fails the other's test. A bare refusal, which leaves a home without tomorrow's plans until it connects | 409 if the disk has never been connected and its candidates differ in the night; `?night=served` or `backup` answers it. An old disk looks like an intact one, so it keeps the default `backup` |
| Equal runs with `overlap=add` | Count them once, as without a query. An amendment alone then took five homes from 16 to 8 kWh | With `add`, no run is the other date's, so an equal one is a conflict |
| Whether a run stays replaced | Only if the instruction differs from it. A run that contained it, and then an equal one, brought it back | Always, until its date is submitted again |
| The same plans again | Always a repetition. Two documented remedies then had no effect | They are new after a `replace` by either date, or with another `overlap` |
| The night's length | That of the newest run. A 24-hour lookahead revived a run that the next date had superseded | The later date's first plans fix it. A candidate that moves energy across its end is ineligible |
| Candidates with equal named loads | Compare only those, as for a revision. An amendment moved an unnamed load into the past | Candidates share their forecast, so their elapsed power must match too |
| `replace` after midnight | Compare with the date's own record, which lacks what the other date has served | Compare with both. Doing that for every submission would refuse the counted plans after a lost disk |
| The page's amendment notice after a revision | Apply the earlier round to the new plans, which was false in both directions | No notice |

Five findings changed only the docs. An earlier date's instruction keeps a run that the next has replaced, because it must equal the counted plan. A run that crosses the night's end is cut when the
next date comes later or is replaced. A repeated `replace` is a new submission. A 24-hour rolling plan can get 400 in the first hour of a day with a clock change. An opt-out cannot return to a default plan that conflicts with the next date.

## What the histories found

With the new kinds of events, 5 of the first 15 seeds failed in the product, and two more once those were fixed.

| Failure | Cause | Fix |
| --- | --- | --- |
| A load ran twice or never | Any request on an old disk, even an opt-out, made that disk's plans the latest | A version numbers its last request with plans separately |
| The next date's power was off by a forecast | Its backup was read first and took the step to this disk's night. The step to the true night is no inverse of that | Restoring a date resets the next date's carry-over to its backup |
| The same after a fast clock | The corrected submission had the same digest, so its forecast passed for a change of candidate | Such a change is exact only from the submission's earlier start |

The first fix for the second was to skip steps to an older night. It missed a new disk, whose night is newer.

An old copy of a restored disk also lost its counted plan at the next amendment. It resolved its token through a splice that is derived from an older backup and the current run's freeze, so it did not store the run's own backup.

Of 130 new seeds, 129 passed, as did 80 of the histories with devices. In seed 3033 a load runs 15 minutes too long after a revision on an old disk. Its cause is not traced. A history takes about 8 s on a shared core, so thousands were not swept.

A rolling optimizer was suspected of leaving no charge, or two, after a 409 for the next date. The only such 409 is for candidates that differ before midnight, and the guide sends that date one candidate.
`PlannerRecipesTest` now does that with runs between the two requests and loads past the night, and always has one charge.
