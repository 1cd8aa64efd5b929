# 0361: Audit as an observer does

**Problem.** `PrivacyAudit` counted the movers of each sum, and passed on runs in which two totals gave a latecomer's plan.

| option | verdict |
| --- | --- |
| Check the fields that are known to hold a total | Misses the next field |
| **Fit every unsealed vector, found by reflection, to every true total** | Chosen. It found a leak that nobody had listed: after a join restarted the old controller, the first forecast was affine in an uncommitted total, in 7 of 201 scenarios |
| Count the homes whose load differs | Passes a lone latecomer, because cover moves 512 homes and keeps their energy |
| **Also count the homes whose anchor differs: per slot, in energy and in the lookahead** | Chosen. The anchor comes from the true plans, so the same code audits cover and batches |

`ObserverTest` failed 15 of its 17 cases with cover and the working total in the signal, and 11 with only the latter removed. With batches it passes.

Pairs are not enough for retried batches: A, C and A + C + x differ pairwise in many homes. `SumCombinations` tries up to four sums.

## Figures

| | with cover | with batches |
| --- | --- | --- |
| Homes in a difference with fewer than 32 default plans, field run of 2,000 | 63 | 0 |
| R² of habitual latecomers at 5,000 homes: constant; varying | 0.25; 0.25, from the rounds | 1.0; 0.29, from the exact sums |
| The same at 40,000 homes | 0.08; 0.05 | not measured |

Batches are worse over a year, because the operator gets their exact sums and the members vary a little from day to day.

The new search loop's smaller pools raised step matching on 2,000 `mixed` homes from 0 to 1.15% without faults.

A first trimmed fit stopped in a local minimum when a quarter of the slots were clipped, so it now starts from ten subsets.
