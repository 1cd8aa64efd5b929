# Late joiners after an outage

## Problem

The `OUTAGE` scenario requires that homes which return before the cutoff are admitted. Two of its first four runs, at
3,000 agents with 405 late homes, failed: one left 21 homes at their standard profile, and one 416. The simulator
reproduced both symptoms, with different causes.

## A remainder below `min_movers`

A join attempt opened whoever had replied. If it missed a few homes, these could never form a batch. The root now defers
a late batch that would leave 1 to `min_movers` - 1 homes unjoined, at most three times per epoch, because they may never
return. In the simulator (2,000 agents, 400 late, 20 of them 15 s later), this alone took the stranded homes from 20 to 0.

I rejected holding back a reserve, as before the start: it delays every late batch by up to three long timeouts even
when hundreds of homes are offline for good.

## A batch that raises the cost

When I shrank that test to 600 agents, all 150 late homes stayed waiting. The committed peak was already optimized
around their standard profiles. With their real plans the certified bound was only 0.2% lower (509,266 W against
510,237 W), while the search ended 2 to 3% above its bound, so admission was a matter of luck. I had assumed that rounding
the declared energy up to whole kWh left enough slack.

| option | outcome |
| --- | --- |
| Unchanged | All late homes admitted in 3 of 5 simulated runs (600 and 2,000 agents, 20 to 25% late) |
| Standard profile 5% above the declared energy | 5 of 5, each at the first trial, so this is the margin's gain alone. It overstates the total by 5% of the absent homes' energy |
| Retry a rejected batch after half of the remaining time | Kept, for near misses. Its gain was not measured |
| One repeat run from the daily schedule | Built, then removed: an outage during that run replaced an optimized result with its round 0 ([0080](0080-final-check.md)). A repeat is the only remedy when the plans really need more energy than was declared, so the log and `status` advise the operator to open one |
| Withhold the last 1% of improvement while homes are missing | Not built: it leaves a worse round in force if the tree fails before the cutoff |
