# 2121: Fewer steps per iteration

**Problem.** At 40,000 connected homes and a 40 ms round trip, the machines mostly wait ([1924](1924-forty-thousand-again.md)). The leader's timeline of a warm run at 27c8c4e0, in ms:

| phase | steps |
| --- | --- |
| Opening, 1,440 | Invitation 450, ledger 80, the root's first order 190, roll call 620, decide 85 |
| Round 0, 2,000 | Poll 710, **check 530**, forward 90, release 90, decide 90, deposit 190, record and commit 120, the root's next order 130 |
| A move of all 78 cohorts, 660-730 | Poll 345, then check, release, collect and decide at 90 each |
| A move of 36 cohorts, 550 | Poll about 200, and the same four steps |
| A move of 12 cohorts, 460 | Poll 115, check, forward, release, decide |

## What changed

1. **A node opens up to 51 pools instead of 12.** A collector with at most 13 pools merges none, so for a sample it only opened and forwarded them. The root now gets the same proposals one step sooner.
   The 512 cohorts of 1,000,000 homes need one level of collectors instead of two; that was not timed.
2. **A move's pool has 32-bit slots.** With its three sealed seeds, a pool was 1.4 times a collector's report of it. A run of 8,000 homes with 125 iterations had cost its busiest home 1.7 MB, and would have passed 2 MB.
   The coordinator drops the high halves if the members' power limits allow it. An overflow would fail the pool's checksum.
3. **New holders get their members' keys during the poll.** Their key agreement, and the leader's lists of keys, had been between the poll and the check.

Alternating warm runs of `fleet benchmark --agents 40000 --seed 5 --gateways 4` on 32 quiet cores. The changes affect different steps, so one timeline shows the gain of each.

| | 27c8c4e0 | with the changes | by change |
| --- | --- | --- | --- |
| Round 0's poll + check, ms | 764 + 592, 712 + 532, 763 + 599 | 820 + 271, 779 + 290, 778 + 373 | 3 |
| Round 0, s | 3.53, 3.33, 3.38 | 3.20, 3.15, 3.16 | 3 |
| A move of a mid-sized sample, ms | 534-615 | 453-524 | 1 |
| The busiest home's KB per iteration | 38, 33, 38 | 37, 37, 39 | 1 and 2 |
| To 1%, s | 10.9, 9.2, 8.7 | 8.7, 9.3, 8.4 | |
| To the last round, s | 26.8, 25.5, 22.9 | 21.0, 22.4, 19.1 | |
| Iterations | 40, 40, 34 | 32, 35, 29 | Chance: the search sees the same proposals |

So the gain is 0.2 s to 1%, which is within the spread, and about 1.3 s to the end. The rest of the last rows is the number of iterations.

**Wrong guesses.** I first queued the early agreements like any background work. A holder's own reply would then have waited behind them, and made it look slow. They now have a lower priority.
And a check that queued behind all holders of a host would have left the step silent until the last had finished, so it runs right after its own holder's last key.

Only cohorts of at least 256 members get early keys, which the random scenarios rarely have. So they also ran with both thresholds at 1: 299 of 300 seeds passed.
In the other, a run closed 0.3 s after its last round and still listed a counted opt-out as waiting, which involves neither change.

## Not built

| option | why not |
| --- | --- |
| The root opens all 78 pools | It would save 0.07 s per full move, 0.55 s to 1%. But 234 openings take 20 ms on a server core and 230 ms on the small device that the timeouts assume, and 40,000 homes would have no tree. `--cohort-size 640` gives 62 cohorts that the root opens itself |
| Merge the check and the release | The reasons of [1541](1541-round-trips.md) hold. Sealing the masks under a key that only a sufficient count yields needs randomness that the three holders share, and then one of them could open the sum with the operator and the collector |
| Check some cohorts while others are polled | The last cohort still needs all four steps |
| Poll the next sample during the later steps | It would answer stale prices, which is another search |
| The deposit in the root's decision; a roll call before the root's first order | 0.1 and at most 0.2 s, once per run, each for a second path through the commit or the start |

## What stands in the way

Eight full moves of 0.67 s. Their poll takes 6 us per home beyond the round trip, and the homes and gateways of this benchmark need 4 us of all 32 cores for it. With those moves, 1% cannot come in under 7 s.

## A killed leader

One run at 40,000 homes under the standard faults paused for 2.3 s, and the slowest 1% of queries took 0.55 s. The new leader needed 0.51 s for its root and the role candidates' keys, and 0.78 s for its first move.
The other 1.0 s is the election. Even without any of it, the pause would be 1.3 s against a target of 1.5.

A follower could force an election when the leader's port refuses connections. I did not build that: Ratis has no such election with a pre-vote, so a firewall in front of one follower would depose a healthy leader. And a failed machine refuses nothing.
