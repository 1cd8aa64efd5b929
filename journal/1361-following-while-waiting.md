# Which candidate a waiting home follows

**Problem.** A waiting home cannot coordinate, and all such homes see the same prices. The rule also picks the target of an update, so a bad one raises an amendment's first total.
All numbers are from the simulator with generated homes and the `peak` cost, as a share of the run's saving.

**At the standard profile** (1,200 homes, one seed; the peak of the instructions minus the committed peak):

| latecomers | default plan | recommendation of journal 0182 |
| --- | --- | --- |
| 31 | 0.60% | 0.40% |
| 120 | 0.82% | 0.05% |

The recommendation stays. Unlike a best response, it assumes that a random number of homes makes the same change, and under `price` it is plainly better than the default plan.

**After a revision,** the home minimizes `p.x / |p - mean(p)| + w |x - counted|`, with a private `w` from 0.15 to 0.45. If every home raises all its candidates by 200 W, the nearest candidate keeps the result, so it is the baseline:

| homes, three seeds | the formula alone | no candidate that raises the known total's cost above the nearest one's |
| --- | --- | --- |
| 120 | +1.1%, +3.4%, +13.0% | +1.1%, +2.5%, -0.9% |
| 240 | +0.7%, +0.4%, 0.0% | 0.0%, -0.1%, -0.2% |

With 1,200 homes and a rise of 20 W, the formula changed no home. In a small roster one load is as large as the range over which the prices vary, and the formula ignores the home's own effect.
That made one amendment of 240 homes miss a cap by 378 W which the nearest candidates met. The comparison of costs fixed it, and also covers limits, which prices ignore.

**What the coin costs.** A cap that needs nearly all moved homes back at their default plans, with two candidates each:

| homes | moved before | moved after | sum of the violations |
| --- | --- | --- | --- |
| 150 | 127, 138 | 33, 34 | 230 kW, 218 kW |
| 300 | 246, 254 | 45, 38 | 2.2 kW, 0.6 kW |
| 600 | 510, 510 | 101, 96 | 0 |

A sum of moves that are not novel needs 64 willing homes, so the last 33 or more are a random group. 61810fa6 met this cap with 150 homes.
