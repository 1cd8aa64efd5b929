# 1502: Slow homes answer one poll of the annealing

**Problem.** Under field conditions 5-25% of the homes answer 0.5-6 s late. Their late replies follow stale prices, and a run took about 155 polls.

A throwaway model of 40,000 homes; time is in iterations, a slow home takes 1-10, and a poll that awaits them 10. One run each, for the first five workloads.

| | slow homes | time to 1% | polls |
| --- | --- | --- | --- |
| Descent and refinement with late replies | 15% | 25-64 | 62-133 |
| Descent and annealing with late replies | 15% | 30-65 | 40-66 |
| One iteration of the descent to measure the attendance, then the next row | 6%, 25% | 22-49 | 32-39 |
| **No descent; cool on the prompt homes, await all once, correct with the prompt ones** | 6%, 25% | 22-33 | 13-24 |

The third row also suffered from a bug: the awaited sweep looked like a mass return, and started a descent. It was dropped because its iteration spoils the first Hessian, and because lost cohorts
look like slow homes. The coordinator now reports how many homes are slow.

## Found in simulated field runs of 16,000 homes

- **The first move had no member counts,** so it was a descent after all.
- **Each few returning homes cost a probe and an awaited bound,** until the budget of 120 was spent: 25 and 20 polls in two runs. A roster that can anneal now has no such budget, and waits for half of the remaining time.
- **An update before the first move lowered the peak by 1.5%,** which counted as a saving. Divided by a local cost near 0, it gave a comfort price at which 2 of 12,000 homes moved, and the run took 235 polls.
  The saving now starts after that update, and the same seed takes 118 polls under four roots. Rosters that cannot anneal still count it, and a refinement recovers from it.

## Not done

- The awaited sweep lasts 8-10 s for the last 0.1% of the homes. Closing it at 99.7% would save about 3 s, but gives no bound.
- A new root has no Hessian, and repeats the cooling on all cohorts: about 11 polls.
- The probe before a bound is useless if homes are slow and few have returned.
