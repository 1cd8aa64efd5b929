# 0280: The promise check after the reserve, zones and fixed-key masks

All 33 fault scenarios ran with the history checker at 3,000 agents. No history violated one of the five promises.

| commit, seed | result |
| --- | --- |
| 6bba4c3, 11 | 33 pass. A separate run found a false `counted` receipt for plans that an uncommitted revision had replaced, fixed in a837aed |
| a837aed, 12 | 32 pass. **`AMENDMENT` fails `LIVENESS`** on a machine with 8 cores |

## The open failure

The second amendment had a cap of 1,471,255 W and became final with 1,484,095 W in slot 76, with 2.5 minutes left. A linear program
reaches 915,124 W with the offline homes fixed, so the search missed a cap that was easy to meet. The test is right.

Round 1 was committed 0.25 s before the paused root was replaced. The new root committed nothing in its 17 s. The same seed passed on
32 cores, so timing matters. The failing run's history was not kept.

The cause is unknown. A new root restores the controller from the checkpoint but starts a new `GainThreshold`, so the next step is a
simulator test that replaces the root after an amendment's first round.
