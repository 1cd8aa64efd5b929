# 1904: A silent outage at the gate, and the last bound

## The field's faults

Runs with at most 12 pools have no collector, so its crash and its damaged reports never occurred there, and the root paused only if a run had four rounds.
Now a child of the root crashes in the second move, the root pauses in the fourth, and a holder stands in for a missing collector. A run fails if a scheduled fault has not fired.

| simulated, with these faults | runs | median gap | of the committed total | median of homes not counted exactly |
| --- | --- | --- | --- | --- |
| 120 homes, seven workloads, seeds 701-706 | 42 | 5.9% | 6.4% | 1 |
| 3,000 homes, `mixed`, seeds 721-744 | 24 | 0.40% | 0.35% | 13 |

So waiting homes explain little of the gap. The median time to 1% of the latter was 38 s. In the twelve traced runs of seeds 701-712, the first move came 1-3 s after the gate, except for 7 and 18 s where an outage ended at the gate. The rest is the search, the root's pause and the slow homes.

## A silent outage did not postpone the gate

A roll call skips settled homes, and a home that loses power keeps its connection. In `FieldTest` seed 3, 29% of the homes were down from 18 s to 150 s. The gate closed at 120 s, and the search spent its 200 iterations without them.

The first roll call near the gate now polls every home: one more poll, only in runs with a later gate. That seed's gap fell from 8.6% to 3.1%, and its waiting homes from 25 to 8.
On seeds 721-744 it made no difference: a median of 0.40% with it and 0.41% without. Seeds 701-712 had looked worse with it, 0.40% against 0.28%, which did not repeat.

A sample would be cheaper, but finding it silent takes 8 s, and polling the rest another 8.

## A peak run without a bound

**Problem.** With a fifth of the homes slow and a stream of revisions, runs of 30-45 s ended without a bound. Each row adds to the one before, on simulated runs of 22-46 s in which about 13% of the homes, the root included, are delayed by up to 5 s.

| change | runs without a bound |
| --- | --- |
| Before | 9 of 12 |
| Keep twice an update's duration, up to 5 s, for the bound, and start no update then | 3 of 12 |
| An update that has not fitted is reverted before that bound, not after it | 0 of 12; 4 of 30 new seeds |
| Up to 8 s, and the last update is earlier by as much | 13 of 40 |
| That time follows from the share of slow homes, not from the root's own measurements | 8 of 40 |
| A new root keeps the committed bound | 3 of 40 |

**Wrong guess.** That more time would be enough. It made things worse, because a slow root was then replaced before the close, and its successor published a round without the bound and began another update.
The coordinator now tells a new root how many homes have changed since the committed round, so it can state the coverage. After a change of the leader that is unknown, and the bound goes.

In the three remaining runs, one step took the last 5-8 s. **Cost:** with over 3% slow homes, the last update comes up to 8 s earlier.

A refinement that awaits slow homes in every move used to defer a significant update until the last one, which was then too short for those homes. The update now interrupts it.
