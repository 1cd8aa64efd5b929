# Reshuffling after a stall

**Problem.** Classic stalls after 10-20 iterations. The aim was half its variance.

**Wrong guess: a new tree is enough.** It gains nothing. At a stall no single agent can improve the total, and that does
not depend on the tree. The agents have to see a different problem for a while, which is safe because only a total that
is no worse is committed.

They see the total plus an offset. `e` is a Newton step on the cost; for the variance, total minus mean. A stall adds
`s * e` and redraws the tree; any later iteration sets `offset = d * offset + g * e`. Mean variance of 10 seeds, after 40
and 200 iterations:

| g | d | s | gaussian | energy | bicycle |
| --- | --- | --- | --- | --- | --- |
| 0 | | 0 (new tree only) | 4.91, 4.91 | 0.234, 0.234 | 0.290, 0.290 |
| 0 | 0 | 1 | 4.16, 3.74 | 0.185, 0.130 | 0.206, 0.122 |
| 0 | 1 | 0.3 | 4.08, 3.92 | 0.185, 0.144 | 0.141, 0.063 |
| 0 | 0.9 | 0.5 | 4.15, 3.81 | 0.172, 0.130 | 0.155, 0.069 |
| 0.1 | 0.9 | 0.5 | 4.06, 3.63 | 0.169, 0.124 | 0.129, 0.073 |
| 0.05 | 0.8 | 1 | 4.03, 3.56 | 0.165, 0.131 | 0.129, 0.096 |
| 0.5 | 1 | 0.5 | 4.91, 4.91 | 0.234, 0.234 | 0.267, 0.181 |
| 0.2, from iteration 1 | 0.9 | 0.2 | 5.74, 4.75 | 0.269, 0.189 | 0.088, 0.061 |

Chosen: 0.05, 0.9, 0.5, between the best rows. `docs/i-epos.md` has its results on 20 other seeds. Half is reached on
bicycle, about reached on energy, and missed on gaussian. The offset without a new tree was not measured.
