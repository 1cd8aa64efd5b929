# 0962: A rise in bursts of under a tenth of the homes was left out (A13)

**Found by** a model author who measured A13's requirement: with forecasts that keep rising through the first third of the window, the final total counts the latest plans within a gap of 1%.

**How it showed.** A twelfth of 2,000 homes added 400 W every 25 s. All of them stayed estimates.

**Cause.** Below a tenth of the homes, the search started after the initial wait and 3 s of silence, so it committed between two bursts.

**Fix.** Once `min_movers` homes have revised, each arrival restarts the initial wait, until the first third has passed.

| option | why not |
| --- | --- |
| Always wait through the first third, or whenever `min_movers` homes have revised | A run with a window of hours would idle for an hour. The default schedule would stay at round 0 for 10 minutes, and fire the alert `TreeplanNotConverging` |

**Measured** in the simulator, with a window of 300 s and revisions from 1 s to 100 s. Each seed draws other generated homes. The gap is that of the instructions, between the bound and the latest default plans.
No run has an estimate or a rising cost.

| revisions | homes, seeds | gap |
| --- | --- | --- |
| 90% add 250 W in four steady passes | 600, 6 | 0.62-0.96% |
| The same at d949a0b7, and with the gap from round 0, which overstates it | 3,000, 3 | 0.39-0.48% |
| Likewise, in two passes | 40,000, 1 | 0.05% |
| 8% add 2 kW in five bursts | 600, 6 | 0.80-0.90% in four seeds; 4.7% and 5.0% in two, which 0963 fixes |
| | 3,000, 3 | 0.31-0.52% |
| | 40,000, 1 | 0.05% |

**A rise after the first commit has no fix.** Let a run without revisions commit its first round within 1% at time T, at a cost C. Take a second run that is the same until T, after which the homes raise all their plans so that the optimum exceeds C.
No party can tell the runs apart at T, so the second commits that round too. It is durable, and no later round may cost more. Every total of the latest plans costs more. So no later round counts them all.
This holds for every T, and for a rise above the cost of round 0 with T at the start. Only T is free: a later one covers more rises, and leaves the homes at their default plans for longer if the ledger fails.
With the present T, a rise that begins after 50 s of silence in that window left 540 of 600 homes out, in four of four seeds. An amendment counts them.

**Test.** `RisingForecastTest.countsBurstsOfUnderATenthOfTheHomes` failed before.

**Cost.** After `min_movers` revisions, the search starts up to 40 s later, but no later for this reason than a third of the window.
