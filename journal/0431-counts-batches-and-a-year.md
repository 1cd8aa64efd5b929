# 0431: Auditing counts, forwarded lists and batches

**Problem.** The audit subtracted totals, but saw no count, no forwarded list and no batch that a round had not counted.

| new check | found | fix |
| --- | --- | --- |
| Forwarded masks have one length | **A5 was still open.** Protocol Buffers omit a zero, so a cohort with a lookahead mover sent 786 bytes instead of 784 | Counts of fixed width |
| A cohort with few long plans always has a pad | **A5 again.** With enough movers, a pad was present exactly if 1-31 of them changed the lookahead | Always pad in a run with a lookahead |
| Up to four batches of a date, added or subtracted | Nothing in 600 random seeds | |

Wrong guesses: three seeds failed the batch check because I applied one run's `min_movers` to all runs of the date. `RANDOM_GRID` 2455 was a fault
of the audit, which took a faulty holder's one-byte pad for its masks.

## What carries a latecomer's R²

The best linear estimate over 365 days, with the batches and moves of simulated field runs at 1acfa03. Cells are constant / varying homes.

| run: latecomers per batch | exact sums | rounds only | rounds only, energy | one exact batch, late on half the days |
| --- | --- | --- | --- | --- |
| `mixed` 5,000: 23, 173 | 1.0 / 0.56 | 0.09 / 0.08 | 0.58 / 0.40 | 0.93 / 0.25 |
| `measured` 5,000: 118, 76 | 0.95 / 0.57 | 0.34 / 0.28 | 0.73 / 0.49 | 0.94 / 0.26 |
| `measured` 5,000: 39, 128, 71, 1,570 | 0.64 / 0.26 | 0.34 / 0.16 | 0.50 / 0.24 | 0.10 / 0.03 |
| `mixed` 40,000: 2,087, 299, 33 | 0.30 / 0.14 | 0.04 / 0.03 | 0.10 / 0.07 | 0.08 / 0.02 |

The operator's exact sums carry most of it: without them, the moves in the same round are noise, and 40,000 homes would meet the target of 0.05.
That does not hold for energy, which moves mostly conserve. One batch a day gives 0 only if the same homes are always late. The exact sums stay, so the target is missed.

## What drives step matching

40,000 `mixed` homes, field seed 4301 at 1acfa03: 57 homes, 0.14%. Single pools give 55 of them.

| movers in a pool | below 64 | 64-95 | 96-191 | 192-383 | more |
| --- | --- | --- | --- | --- | --- |
| Sums | 155 | 249 | 657 | 230 | 1,508 |
| Homes recovered | 31 | 13 | 5 | 0 | 13 |

Seed 4311 at 3a6b92e gave 0.78%.
