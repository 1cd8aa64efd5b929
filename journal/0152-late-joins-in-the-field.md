# 0152: Late joins and revisions under field conditions

All runs are simulated, with 40,000 homes and seeds 101-116, which are therefore tuning seeds.

| version | within 1% | worst gap | homes left at a draft, median and worst |
| --- | --- | --- | --- |
| Cooling cycles as first written | 14 of 15 | 1.81% | 36; 260 |
@ROW

Two causes, which were fixed together, so their gains are not separated:

- **Slow homes' revisions were never opened.** A home with a revision goes on moving until joins are opened. Its late move
  then took its row in the sum of joins, so the revision missed every sum. The relay now skips that move, and a sum of
  joins after convergence awaits every connected home. I had first blamed the rule that the cost may not rise.
- **A cycle of 150 iterations held up waiting joins for 100 s**, and could start too late to end before the final entry. A
  cycle now takes at most half of the remaining time, and the search stops at a cycle's end while joins wait.

Not tried: staying in the descent while plans keep arriving. It commits in every iteration, so it should shorten the time
to 1%, but the 0.5% of the homes that may wait for a sum already cost about 0.7% of gap.
