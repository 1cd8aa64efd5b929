# 0313: Counts and lists that name a home

The options below were reasoned about, not measured.

## Lookahead movers

**Problem.** The coordinator opened each cohort's count of lookahead movers ([0230](0230-lookahead-movers.md)). In a cohort with one long plan,
that count says when this home moves.

| option | verdict |
| --- | --- |
| Forbid lookahead moves in cohorts with few long plans | Rejected. At 5% long plans a cohort has about 26, fewer than `min_movers`, so the cars would be frozen |
| The holders exchange their count masks in sealed messages | Rejected. It needs extra sealed messages in each iteration |
| **One count per holder, masked by that holder alone** | Chosen. The mask is a spare word of the reply's mask, and each holder opens its own count |

Holders forward their counts with their masks. The coordinator learns only a whole pool's count, and asks for it only if the pool has no long
plan or at least `min_movers`. The holders of a cohort still learn that cohort's count.

## Forwarded masks

**Problem.** A cohort's holders forward their mask sums to the leading holders of the pool. Those and the operator could open a list that is too small,
and in a batch a cohort's list is often one home.

| option | verdict |
| --- | --- |
| A ring of blinding values among the pool's cohorts | Rejected. One failed cohort would void the pool |
| **Pad the forwarded sum, and seal the pad to the collector** | Chosen. The first holder of a list that cannot be opened alone does so, at the cost of one more sealed message |

Opening such a list now takes the collector as well.
