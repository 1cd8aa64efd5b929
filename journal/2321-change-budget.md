# 2321: Many totals of one date gave every home (V1)

A model tester solved the totals of repeated fresh runs, amendments or deliveries for every named home's plan, to the watt. A random split hides a home in one combination, but each split is a new equation in the same unknowns.

**The audit** already searched all combinations, but no scenario had enough totals. `RepeatedTotalsTest` has more totals than homes. Without the budget, its five attacks leave fewer than k/4 of 48 homes after 46-48 runs (k = 16, and 8 for prices).

**Fix.** Per date and part, a home's changes must fit into 1 + k/2 linearly independent sets, filled first-fit. With two plans, that is k/2 changes that are not novel.
Any n totals hold n k changes, hence about 2n unknowns, and a combination of them cancels only n. A change beyond the budget is not made: the home keeps its plan, or waits.

| option | why not |
| --- | --- |
| Count k/2 changes that are not novel | From noon, the earlier plans of a home that revises every 15 minutes span all remaining slots, so no plan is novel. By count, it would be frozen from 14:00 |
| Count only returns to a plan | A scaled forecast never returns, and is solved all the same |
| Count how often a home is left out | Large rosters could have many more fresh runs, but the coordinator would need a count per home |

A home's tokens did not show that a total began again from the profiles or from an earlier round, so the ledger marks each total that does not continue the previous one.
After a restore the tokens are unknown, so a date may have max(k, 8) totals, less the runs that the home knows to be lost.
**Wrong guess:** counting the planning totals against a restored date's delivery runs, which left it without readings (RANDOM_DATE 7000012). Those now count only their own runs.

**Audited** with `-Dtreeplan.minMovers`, on seeded dates of fresh runs, revisions, prices, offline homes and deliveries, but without restores:

| k | dates | runs each | below the limit |
| --- | --- | --- | --- |
| 32 | 6 | 128 | none left fewer than 8 homes |
| 5 | 110 | 32 | none left one home. One more date stopped at the status check of a home that had been offline, untraced |

**Cost.** With enrolled homes, a date has at most 17 fresh runs, or 3 in small zones. Homes that redraw every slot every 15 minutes were counted until slot 87 with k = 16; the same count gives about 22:30 for k = 32, and 18:00 for k = 5.
Bounds and proofs still cover all of a home's plans, so they stay true, and a limit may be neither met nor proved. Gaps and missed caps in an evening of 3,000 or 40,000 homes are not measured.
