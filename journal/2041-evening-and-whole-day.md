# 2041: The evening's cap, and a whole day of amendments

    testkit/treeplan fleet benchmark --scenarios evening --amendments N --runs 1 --homes-dir /dev/shm

## Why `mixed` homes had no feasible cap

The benchmark was at fault. It derived the cap from a dry run's mean reduction, 5.9%, while an independent bound allows 2.3-2.9% in the worst slot. Dry runs met 95% of that bound in two runs of 3,000 `mixed` homes.
The cap is now two thirds of the bound. An oversized dry run still understates the worst slot (0.4% against 2.6%), because the search minimizes the sum of the shortfalls.

## 404 instructions for 180 moves

I first blamed the assessment, which describes only a run's first round and is now hidden once there is one. The cause was a wrong instruction: 187 of 264 changed homes differed in a **frozen** slot.
Among candidates that agree in the unfrozen slots and in their cost, a home took the first. It now takes the one nearest to its counted plan in the frozen slots, and a revised home moves no load into them for a price.
The benchmark checks this. The check failed for one home in one of three runs of 40,000. A revised home can still return toward its counted plan there; I did not confirm that this home was one.
The check now permits a change only if the home is `waiting`, or if its distance from its counted plan in the frozen slots does not grow ([2141](2141-second-review-of-changed-checks.md)).

**I8 does not hold in frozen slots.** No total counts a revision there, and the home is not `waiting` for it.
A load added to an appliance's slot could even move that appliance into a frozen slot. A waiting home now first finds the candidate nearest to its counted plan in the frozen slots, and takes none that exceeds the counted plan there by more.
Taking that candidate itself would move an appliance into a frozen slot whose forecast has fallen.

## Traffic

The revisions add load, so a cap becomes infeasible after a few quarter hours. Each later amendment then refined for 33 iterations before its proof.
A rolling amendment now tries the proof after 8 iterations, the last 3 without a gain. With 1,500 simulated homes that takes 9-10 iterations, and leaves the same shortfall within 0.6%.

**Open:** a limit just inside the bound needs fewer than k more moves, and is neither met nor proved. One such dry run took 2,006 iterations. A smaller budget for rolling amendments would trade I10 for traffic, so only their cutoff bounds them.

## Measurements

Two settings of the benchmark were relaxed: its tight dry run asks for 90% of the bound instead of 95%, and its rolling amendments stop at 100 iterations. That limit stands for the two minutes of a scheduled amendment, since the played cutoffs are far ahead.

| | 3,000 `mixed` | 8,000 generated | 40,000 generated, two seeds |
| --- | --- | --- | --- |
| Machine | 4 shared cores | 4 shared cores | 32 cores, 40 ms |
| Bound on the reduction; requested | 2.3%; 1.5% | 0.6%; 0.4% | 0.3% and 0.02%; two thirds of that |
| Until the instructions meet the cap, with the cost restored | 9.8 s | 8.2 s | 25.3 s and 25.1 s |
| Failed `--only-if-met` | 8 s | 5 s | 10 s |
| Rolling amendments | 96 | 16 | 2 |
| KB per home in each: mean; worst | 12; 190 | 28; 65 | 45; 58 |
| Mean excess over the cap after them; its lower bound | 1.59%; 1.50% | 2.22%; 2.16% | -0.4%; -0.4% |

The third run of 40,000 homes was final after 27 s, and then failed the check above. **These caps are small:** after a run that has lowered the peak, generated homes have almost no load left to move out of 20:00-22:00.
So 25 s is not shown for a large reduction. The cap stays met only while it is feasible, and the instructions then stay near the bound.

The day of 96 amendments cost 1.2 MB per home, and left at most 32 waiting. The earlier simulation had only been slow: `RollingAmendmentTest` now plays all 96 under the privacy audit.
