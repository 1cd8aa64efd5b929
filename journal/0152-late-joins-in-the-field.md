# 0152: Late joins and revisions under field conditions

All runs are simulated, with 40,000 homes and seeds 101-116, which are therefore tuning seeds.

| version | within 1% | worst gap | homes left at a draft, median and worst |
| --- | --- | --- | --- |
| Cooling cycles as first written | 14 of 15 | 1.81% | 36; 260 |
| Both changes below, and ten faulty devices | 16 of 16 | 0.95% | 0; 446 |

Two causes, which were fixed together, so their gains are not separated:

- **Slow homes' revisions were never opened.** A home with a revision goes on moving until joins are opened. Its late move
  then took its row in the sum of joins, so the revision missed every sum. The relay now skips that move, and a sum of
  joins after convergence awaits every connected home. I had first blamed the rule that the cost may not rise.
- **A cycle of 150 iterations held up waiting joins for 100 s**, and could start too late to end before the final entry. A
  cycle now takes at most half of the remaining time, and the search stops at a cycle's end while joins wait.

Not tried: staying in the descent while plans keep arriving. It commits in every iteration, so it should shorten the time
to 1%, but the 0.5% of the homes that may wait for a sum already cost about 0.7% of gap.

## Searching again instead of opening again

A single cheaper revision among 240 homes stayed out: three sums were opened, and no search of 20 iterations undid the
cover. The root now searches up to twice more for the same sum unless the bound excludes it, which admitted that home.

Seed 91261 showed the opposite fault. One cohort failed in every sum of joins, so its homes stayed pending, and the rejected
joins of the others were opened every 2 s. A second rejection without more joins now postpones all: three openings in that
run. Why that cohort fails its check in joins but not in moves is still unknown.

## The untuned seeds

The 16 of 16 did not hold: 54 of 60 simulated runs and 13 of 14 scored real ones ended within 1% (docs/performance.md). The
misses are simulated seeds 1004, 1009, 1026, 1027, 1033 and 1059, and real seed 2008. Six have no outage and one a short one,
so the first cycle ends while revisions still arrive. It commits a peak about 0.03% above the optimum, and a sum of
revisions that raises the optimum by more can never be admitted. The 12 runs with the earlier, coarser search all passed.

Proposed then (0154 has what was built):

- Keep a reserve: stop at about half of the permitted gap, and run the cycles only in the last part of the window. The stop
  needs a bound that covers slow homes, which only an iteration that awaits everyone gives.
- Admit a part of a rejected sum. Each further sum exposes its joins again.
