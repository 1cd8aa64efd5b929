# 1441: Abstainers in a zone with a small k

**Problem.** The audit left one home's load in 2 of 350 `RANDOM_GRID` seeds, whose zones have 5-21 homes and a k of 1-4. With k = 2, a sum of two repeated moves and two abstainers
was opened. Four coins often fall as an earlier total's selection did, and the root polls until a sum opens. Updates already split at least 8 from 8 (journal 1400).

| option | why not |
| --- | --- |
| Require an anonymity count of 8 | Novel movers need no coin, and a zone of 13 homes would hardly move |
| Below k = 8, count only novel movers | A home with two candidates could never move back, and nobody could move after a restore |
| An abstainer reports itself with probability k/8 | The root repeats the poll until two have, and the split is as small as before |
| State the limit | A leak is no setting |

**Choice.** The anonymity count is summed in eighths. A novel mover adds 8, and an abstainer min(k, 8). It is rounded down where it is opened, so pools and holders keep their rule, and nothing changes from k = 8 on.
The cost: moves that are not novel need about 16 homes in a zone, whatever k is.

**Result.** The next 300 `RANDOM_GRID` seeds, 500 of `RANDOM_ENROLLED` and 300 of `RANDOM` left no home alone. The probability is small, not negligible: one split of 16 homes equals a given one in about 1 of 13,000 cases.
