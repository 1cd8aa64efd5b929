# 0173: Exposure over a year

**Problem.** Two privacy targets span 365 runs, and one simulated field run of 40,000 homes takes about 12 CPU-minutes.

**Method.** One run gives each home's real holder sets and the real join sums. Exposure is then the union bound over the
sets. The regression replays that day's sums with shuffled homes and resampled cover, and is tested against two closed
forms. The figures are in docs/privacy.md; they are from commit fd8e97b.

| target | measured | met |
| --- | --- | --- |
| The operator reads nobody | 0 | yes |
| With 1% of the homes, at most 0.2% | 0.08-0.11% | yes |
| R² at most 0.05, punctual | 0.009, which is 365 / 40,000 | yes; not below about 7,300 homes |
| R² at most 0.15, latecomers | 0.11, 0.12, and 0.57 on `measured` | no |
| Step matching at most 0.1% | 0.03-0.09% at 40,000; up to 0.75% at 2,000 | not at 2,000 |

The cover is a count of changes and not an amount of variance, which probably explains `measured`. The next step would be
to choose large changes as cover; not tried. At 2,000 homes `min_movers` 96 gives 0-0.15%; its cost in the peak was not measured.
