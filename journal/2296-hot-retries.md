# 2296: Large sites stayed in one local optimum (C10, K55)

**Found by** an earlier model tester's case: 500 homes and six sites of 330-430 kW missed a limit 3% above a known selection, also with the retries of [2001](2001-persistent-limits.md).

**Cause.** The model of 2001 went on from its working total, but the root returns to its best one for each proof. That is the local optimum, and the reheating was too weak to leave it reliably.

| on that instance, with up to 2,000 iterations | tree seeds that miss |
| --- | --- |
| Returning to the best total, as the root does | 7 of 20 |
| Never returning, as the model did | 0 of 20 |
| Shorter repairs, for more hot starts (my first guess) | 13 of 24 |
| No proofs after the first stop, and repairs of 65 iterations | 14 of 24 |
| No reset of the multipliers at a retry | 5 of 20 |
| Every other retry does not fade | 3 of 44 |
| Every other retry reheats twice as much | 0 of 24, after a mean of 670 iterations |
| **Four times as much** | 0 of 24, after a mean of 490 |

Never returning would need proofs about another total than the round's. The cool retries remain for limits near the optimum.
The factor was chosen on this instance, so the case is no independent evidence.

**Cost.** A run that ends at convergence spends about 2,000 iterations on a limit that is neither met nor proved. They poll only its zones.
