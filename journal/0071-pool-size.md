# 0071: Pool to three times min_movers in large trees

**Problem.** Journal 0002 predicted that step matching recovers at most 0.1% of homes. On real transcripts of 40,000 agents
it recovered 0.18% (mixed), 0.045% (inflexible) and 0.73% (heavy tail). The controller steers cohorts to 38 movers, and a
sum of 32 to 39 gave up 0.1 to 0.2 deltas on mixed and heavy-tailed loads.

**Wrong guesses.** The 1% matching tolerance was not the cause: steps equal within 2 W found 70 of 71 homes. Nor were large
sites: the median recovered change was 1.9 kW on the heavy tail, and 2 of 289 homes dominated their sum.

**Options**, each alone in the search model, seeds 0 to 2. The target is at most 40 homes.

| option | mixed: homes | excess % | heavy tail: homes | excess % |
| --- | --- | --- | --- | --- |
| Open at 32 | 84-119 | 0.09-0.11 | 169-390 | 0.14-0.29 |
| Twice the movers | 23-35 | 0.13-0.15 | 130-170 | 0.16-0.34 |
| Cohorts of 1,024 | 36-81 | 0.10-0.14 | 52-127 | 0.13-0.30 |
| Open at 64, one pool per parent | 9-13 | 0.16-0.23 | 4-19 | 0.22-0.38 |
| Open at 64, pools in groups of 64 | 33-37 | 0.10-0.13 | 47-92 | 0.15-0.31 |
| **Open at 96, pools in groups of 96** | 10-16 | 0.15-0.19 | 18-29 | 0.18-0.32 |
| Open at 128, pools in groups of 128 | 5-9 | 0.16-0.19 | 3-18 | 0.18-0.36 |

The chosen option still reached a 1% gap in 5 to 7 iterations.

**Small rosters** have too few proposals for it. A threshold of 96 raised the excess from 0.2 to 0.4% at 10,000 homes, from 0.5
to 1.4% at 2,000, and from 6 to 11% at 300. The threshold first started to rise at 24 cohorts, which left a rate of 0.81% at 10,000 homes
to save 0.2% of the peak: the wrong default. It now rises from 6 to 18 cohorts, and 10,000 homes get 0.04% with an excess of
0.37-0.52%. Below about 3,000 homes the rate stays near 0.5%, because pooling there would forfeit the 1% gap.

**Differences of sums.** On inflexible loads, homes repeat a rejected move, and two successive sums differed by as little as
one home. Withholding a repeated move with probability 1/2 removed that (13-54 homes to 0), but more homes were recovered
from single sums (17-22 to 38-53; on mixed 84-119 to 117-150), and it needs state in the member. Pooling alone gave 0-1 in the
model and 3-28 on real transcripts. The two were not tried together. Differences of one home remain possible.
