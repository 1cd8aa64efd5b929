# 2063: A small zone's repeated moves need 16 coins

**Problem.** In a biased sweep ([2062](2062-biased-sweeps.md)), two totals of a zone with k = 2 differed by one home. After a restore no plan was novel, and 11 homes could move.
[1441](1441-small-splits.md) required 8 abstainers and k movers, and I had taken that for a split of 16 homes. But the root polls until a sum opens: all eight sums that it got had exactly 2 movers.
That is one of 55 splits, and two of them undid each other except for one home. At k = 5, the smallest such split was one of 1,287.

| option | why not |
| --- | --- |
| Require 8 movers unless k are novel | Needs the novel movers apart from the abstainers: a further hidden count for each part |
| Weigh abstainers less | More polls, and still splits with only k movers |
| **Count every coin, as k/16 of a novel mover** | Chosen. Whether a sum opens no longer depends on how the coins fell, beyond the k movers, so repeating the poll selects nothing |

The anonymity count is now summed in sixteenths. From k = 8 on, nothing changes. A sum without novel movers needs 16 homes that want to move, and then opens almost always.
Before, at k = 5, it opened with 13 in 16% of the polls and with 16 in 56%. Two such splits differ by one home with a probability of about 16 in 65,536.

`HolderTest` had asserted that 4 movers and 8 abstainers are opened. It now requires that they are refused.
