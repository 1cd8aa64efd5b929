# The sum of squared local costs needs 81 bits

## Problem

A local cost may be 1,000,000, so its square is 1e18 in millionths, and ten such agents overflow a word. So do 40,000
agents at 16,000 (1.024e19 > 2^63). The variance was then clamped to 0, and a run with `alpha` minimized the wrong cost.
Words are masked and added modulo 2^64, so no carry can pass between two of them.

## Options

| option | why not |
| --- | --- |
| Lower the limit to 3,000, which fits 1,000,000 agents | Refuses input that the released API documents |
| Scale the square by the roster size | At 1,000,000 agents its unit would be 0.1, which erases the usual costs of 0 to 1 |
| Split the square into two words of 30 bits | Changes the width of every message and stored total. An open run cannot be migrated word for word, since nobody knows the sum of the high halves |
| Keep the word modulo 2^64, and add a coarse estimate | Chosen |

The estimate is the sum of the squares, each rounded to a multiple of 2^42. It needs 39 bits and a sign at 2,000,000
agents, and the moved count leaves 40 bits of its word unused, so no width changes. It is off by at most 2^41 per agent,
under 2^62 in all, and only one value in a range of 2^64 matches the word. Costs below 1,483 have a coarse square of 0:
their totals are bit for bit the same as before.

A total from before has an estimate of 0, and so a constant extra error: its sum of squares at the upgrade, below 2^63 if
it was right. A range that is symmetric around the estimate, my first idea, fails for such a total near 2^63 once rounding
errors are added. The range -2^62 to 3 * 2^62 holds both for up to 2^20 agents. It also repairs stored sums up to 1.38e19,
the example included. Larger stored sums had lost their bits already.

The square of one cost is still rounded through a double (relative error 2e-16). Computing it exactly would make an
agent subtract another value from an open run's total than it had added.

## The other sums, at 2,000,000 agents, 1,440 slots and 1 GW

| value | largest magnitude (2^63 is 9.2e18) |
| --- | --- |
| A slot's total | 2e15 |
| Sum of local costs | 2e18 |
| Standard normalization, `value * slotCount - sum` | 5.8e18 |
| Limit violation | 4.3e18 |
| Standard profile, prefix sum times energy | 3.2e18 |
| Encoded regrets | 4.2e18 |

Products of these use `BigInteger`. Nothing limited the roster, so the ledger now refuses a run of more than 2,000,000 agents.
