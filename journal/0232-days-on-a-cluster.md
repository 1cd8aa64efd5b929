# A week and a cap on real processes

One machine with 32 shared cores, 3 replicas and 4 hosts with 40,000 stand-ins, no faults, one run each.

## When an amendment stops

Generated homes at their default plans, frozen until 17:15, and a cap of 96.2 MW from 19:00 to 21:00, where the total was 101.2 MW.

| stop | moved homes | highest capped slot | command (load average) |
| --- | --- | --- | --- |
| 12 iterations after the last gain | 2,469 | 84.2 MW | 14.1 s (67) |
| **Also once the limits are met at no higher cost than the inherited one** | 799 | 93.7 MW | 9.0 s (39) |

I had assumed that the fixed threshold of 0206 keeps further homes from moving. It does not while the peak can still fall.

After a peak-optimal result of 34.11 MW in that window, a cap of 33.94 MW ended at 34.11 MW in two slots, after 21 s and 473 moves, and raised the day's peak from 34.12 to 34.35 MW.
The LP bound over the plans that agree with the frozen slots is 34.09 MW, so that cap is infeasible.

## Seven days

The homes of 0201 with other seeds, submitted over HTTP as 36-hour plans. Each day includes the load that the previous selection carried over.
The bound is the LP relaxation of the lookahead peak cost, by column generation outside the product. The gap to it was below 0.001% on each day,
and each total equaled the sum of the selected plans.

| day | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Peak of the default plans, MW | 115.8 | 110.6 | 114.2 | 124.3 | 122.6 | 121.4 | 113.5 |
| Real peak, MW | 98.5 | 101.3 | 106.5 | 107.8 | 120.9 | 120.1 | 112.3 |
| Certified gap | 0 | 1.09% | 0.17% | 0 | 0 | 0 | 0 |

Day 2's round 0 is only 0.9 MW above the bound, so 10 kW of slack in the certificate is 1%.
