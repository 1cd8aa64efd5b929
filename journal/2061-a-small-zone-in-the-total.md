# 2061: A small zone's change shows in the total of all homes

**Problem.** Only the operator reads a small node's total. But if two rounds differ in one small zone alone, their difference is that zone's sum of five or more changes, for anyone who reads both totals.
If all of the zone's homes joined in that round, the difference plus their standard profiles is the node's total. `SmallZoneChangeTest` shows both sides: five revisions appear to the watt, and four do not appear.

## Why it stays

Three requirements meet, and any two can be kept without the third.

1. Every reader gets the exact total of the latest round (promises 2 and 4). That includes each home's host, which needs it to choose the candidate that a waiting home follows.
2. A small zone can change alone. One overloaded transformer must be relieved (I10), and its five revisions counted, when nobody else has anything to change. That is the purpose of a small k.
3. Readers learn no sum of fewer than 32 changes.

By 2 there are consecutive rounds that differ by five changes, and by 1 every reader can subtract them.

| option | gives up | why not |
| --- | --- | --- |
| Refuse such a round's total to readers below the operator | 1 | I4 allows an error, so 1820 overstated this. But the error would be permanent: a day's last rolling amendment often changes one zone, and the date would then have no result for a dashboard, an export or a waiting home. With the API alone restricted, any member's host still has the total |
| Give them the previous total | 1 | A stale answer breaks promise 4 |
| Give them totals in steps of 5 kW | 1 | Totals are no longer the sum of the selections, and a charger of 11 kW still shows |
| Commit only once 32 homes have changed under each readable node | 2 | A transformer would stay overloaded until homes elsewhere revise. A village under one feeder would rarely get an update |
| Pad the round with moves elsewhere | 2, at times | After a converged search, other moves raise the cost (promise 3), and a delivery run has no moves |

So it is a consequence of exact public totals and a small k together, and not of this implementation. It is not inherent in the stronger sense: a product that kept its total from its own members could avoid it.

## What bounds it

- The difference is a sum under the disclosure rule, at a k that each of its homes has accepted. The default grid has no small zone.
- Nothing in a round names the zone. A reader may infer it from a node's `exceeded` flag, or from the homes that stop waiting.
- The member's page states it where the floor is lowered.
