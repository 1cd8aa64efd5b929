# 0260: Late replies need punctual ones

**Problem.** In 3 of 300 simulator seeds, an iteration summed only held replies (0170). The slow homes are a known group that
is the same every day, so their sums are better material for a regression than those of a random cohort.

| option | verdict |
| --- | --- |
| **A sum needs `min_movers` replies to the current poll** | Chosen. Holders already get each nonce's age, so each enforces it. The 1,000 seeds pass, with the audit checking it |
| A sum needs `min_movers` punctual movers | Stronger, but it would open the mover count of the few late replies. Not built |

The joins of round 0 are exempt: a retry sums the held joins of the whole roster again.
