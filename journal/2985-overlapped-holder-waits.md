# 2985: Overlapping the waits for stalled holders

**Problem.** Under the standard faults, 1% of the homes are delayed at any moment, and a repeated request gets through within about a second. So a step that awaits 1,200-1,500 holders takes 1.1 s, although 90% answer in 0.1 s.
At 200,000 and 1,000,000 homes, an awaited move paid that in its check and again in its release. An update's slow cohorts forwarded their masks only after both levels of the others, in another 0.1-1.0 s.

## Changes

- **An awaited move releases its prompt pools during the check.** The slow cohorts follow as a second batch, on the same level of the tree. A zone with a slow cohort defers one pool, so that the second batch has enough movers.
- **An update's slow cohorts forward as soon as they are checked.** Their target, the pool's leading holders, is known from the start.

`CoordinationTest` has a test of each, in which the later step begins while a holder of the earlier one is stalled.

**Neither is timed at scale.** From the timelines I expect about 1 s per awaited move and 0.5 s per update. In three simulated seeds of `STANDARD` with 40,000 homes, round 0's holder steps took the same 0.6-0.8 s with and without the change,
because one level of forwarding suffices there. My comparison of the awaited moves did not finish in time.

## Not built

| option | why not |
| --- | --- |
| Await the holders of every full move | 2.2 s of a move of 4.7 s, for the 1-3% of the cohorts that it loses. Polling those again took 0.65 s |
| Close a move's poll once 90% of the gateways have answered | At 1,000,000 homes the last gateway came 0.1 s after that in a sample and 0.4-1.0 s in a full move: about 3 s until 1%. But about 1% of the homes would miss each sweep, which is the gap that we aim for |
| One level of forwarding | The leading holders would receive 0.5 MB per update and dry run |
| A shorter lease for a paused root | It costs 2.0 s at 1,000,000 homes, of which 1.6 s allow for a gateway's queue. A needless replacement costs as much |
