# 2951: Sweeps oscillated after a long step

**Found** while checking a suspected regression of [2940](2940-missed-cohorts.md): at 1,000,000 homes in 24 zones, its model gave 77 s instead of 33 for `duplicates`, and 75 instead of 65 for `heavy_tail`.
Those were means of two runs. With eight, the first falls from 92 to 63 s, and the second goes from 73 to 74. So it was chance, but the slow runs shared a cause.

**Cause.** The root approves every proposal until the sweeps gain little, and then a subset. The large response to a long step counted as such a gain again.
So the root approved all of an overshoot, from a gap of 1.2% to 9%, and took the next long step. One run needed over 50 polls of all cohorts.

**Fix.** Once the sweeps gain little, only an update, a return or a new sweep or cooling resets that. `AnnealerTest` fails without it.

The same model, until the round within 1%; before, after. Rows with several workloads are geometric means, except for the final gap.

| homes; workloads; runs of each | iterations | polls | seconds | polls in all | final gap, % |
| --- | --- | --- | --- | --- | --- |
| 1,000,000 in 24 zones; `duplicates`; 8, on which it was found | 26, 24 | 11.9, 9.8 | 63, 53 | | |
| The same; `heavy_tail`; 8 | 33, 32 | 13.8, 13.2 | 74, 71 | | |
| 480,000 in 24 zones, at the poll times of 1,000,000; four; 8 new | 30.1, 28.5 | 9.2, 7.8 | 54, 47 | 18.3, 18.3 | 0.036, 0.035 |
| The same in one zone | 23.9, 23.2 | 7.4, 6.8 | 43, 40 | 16.3, 17.0 | 0.035, 0.033 |
| 200,000, 15% slow; five; 6 new | 20.9, 19.9 | 7.5, 6.6 | 24.7, 23.4 | 16.1, 16.7 | 0.050, 0.055 |

**Cost.** Up to 4% more polls in all. In 14 runs of `SearchModel` with 40,000 homes, the time to 1% was unchanged; the largest rise of a final gap was from 0 to 0.04%. It was not run on real processes.

| option, on the first two rows | seconds |
| --- | --- |
| Halve the step after a rise of the peak | 52, 78 |
| Limit a sweep's step to 0.7 instead of 1.3 | 52, 75 |
