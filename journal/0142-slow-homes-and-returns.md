# 0142: The search under late replies and outages

Unless stated, figures are from the C++ model of 0140: 40,000 homes, six workloads, tuning seeds, 24 or 48 runs.

## Late replies

5-25% of the homes always answer 1-30 iterations late, in half of the runs together with the largest 0.2%. The time to a 1%
gap is set by the second reply of the slowest homes, because their first answers the crude prices of iteration 1.

| | mean iterations to 1% |
| --- | --- |
| **No special treatment** | 44 |
| A slow home divides its damping by its delay | 43 |
| Homes that are known to be slow are first polled in iteration 3; 5; 8 | 36; 40 (against 47); 43 |
| Twice the first forecast | 39 |

Wrong guess: that slow homes should answer the averaged prices with less damping. It gained nothing. The first poll is the
protocol's decision. A stronger first forecast costs punctual rosters half an iteration.

## Returns

10-100% of the homes are offline until an iteration from 8 to 34. Without a reaction, a 1% gap takes 24 iterations from the
return (worst 42). A new descent when the summed regret jumps takes 10.6 (worst 19), and 7.2 with the later gains. It keeps
the prices, needs no signal from the root, and replaces the restart of 0069.

In `SearchModel`, half of 4,096 generated homes returning after 50 iterations still needed 24 iterations, and over 30 in 11
of 24 runs. They found a level total, so their large loads froze at once, and the descent's limit of 18 then cut it off just
above 1%. After a jump the regret now counts as error (17.5 by itself), and a descent continues while it improves. Together:
18.0, and over 30 in one run.

A resumption at first forgot the best peak. The working total was then worse than the committed one, which looks like
waiting joiners, so every resumption used 200 iterations. The best peak is now kept unless the total has changed.

## Result in `SearchModel`

40,000 homes, workload seeds 71 and 72, four runs per cell. Outages end in an iteration from 8 to 107.

| | `mixed` | `inflexible` | `flexible` | `heavy_tail` | `duplicates` | `measured` |
| --- | --- | --- | --- | --- | --- | --- |
| Slow homes: iterations to 1%, mean / worst | 48 / 57 | 46 / 55 | 30 / 41 | 58 / 76 | 41 / 47 | 24 / 37 |
| Their worst final gap, % | 0.02 | 0.01 | 0.02 | 0.08 | 0.02 | 0 |
| Outage, without `resume`: iterations from the return to 1% | 12 / 14 | 6 / 7 | 14 / 16 | 12 / 13 | 12 / 15 | 2 / 5 |

Open: after one outage, a quick search of `measured` ended at 2.6 times the local cost's bound. Probably its descent had
committed a peak that no cheaper selection matched to the watt.

## The certificate

Regrets at different weights cannot be added. Holding the weights for 30 iterations would not help either, because the
working plans change meanwhile. So the published bound comes from one iteration that waits for every connected home, and
the bounds of other iterations only steer the search. The last prices of a cycle level single slots and gave bounds up to
2.4% too low on `duplicates`, so after convergence the signal has the weights of the cycle's best bound.
