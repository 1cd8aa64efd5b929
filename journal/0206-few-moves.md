# Moving few homes

**Problem.** The ordinary search moves every home that gains a little. Started at an optimum, it changed 16,712 of 40,000 selections for no gain.

Prototypes on the search model, with 40,000 generated homes, one seed and no frozen slot. Cells show the moved homes and the peak
above the uncapped optimum. "Fewest" ignores the peak and needs only the capped window's energy to fall.

| Option | Cap of 2.9% (fewest 245) | Cap of 11.5% (fewest 1,884) | 2% of the homes at their default | All at their default |
| --- | --- | --- | --- | --- |
| Ordinary search | 4,448, 0.85% | 13,022, 3.34% | 16,814, 0.05% | 32,774, 0.0% |
| Without returns (0207) | 4,144, 1.42% | 18,453, 4.84% | | |
| A greedy descent with a threshold | 2,885, 0.80% | 8,306, 3.22% | | |
| A: annealing, with a threshold that falls while few homes move | **2,251, 1.03%** | **5,126, 4.48%** | 694, 0.30% | 14,510, 6.55% |
| B: it also falls when most proposals are approved | 2,745, 0.99% | 8,160, 4.09% | 4,113, 0.25% | 21,865, 0.55% |
| C: B only with enough movers and no violated limit | as A | as A | **7,408, 0.24%** | **22,496, 0.52%** |

C was chosen: A fails when the base is far from the optimum, and the greedy descent would be a second search to maintain.
I expected C to keep A's 694 for a small disturbance, and it does not. A stop at a minimum gain per moved home is untried.

Amendments have no comfort phase and no cooling cycles, because both move homes that the operator does not need.
