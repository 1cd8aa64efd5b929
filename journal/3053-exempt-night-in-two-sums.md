# 3053: Two sums of one round give a short plan's morning (open)

**Found** by `RANDOM_GRID` 8109226 ([2758](2758-sweep-of-new-seeds.md)). The audit is right.

**Cause.** A sum without a change of the lookahead is exempt from the rule for the night, because it only repeats its morning there. In such a sum, one 24-hour plan changed its morning.
In another, longer plans changed their mornings and no night, which the rule permits too. The round had both, so its morning hid that home, and its night did not.

The first sum shows the same change if it becomes a round by itself, as a slot that few homes affect.

| option | result |
| --- | --- |
| No exemption for moves, and a mode that fixes the mornings after a refused pool | Built. The peaks below rise by 6-12% where most plans are short. An update would still combine with moves |
| No exemption for updates either | Not built. A revised morning would wait unless `min_movers` others revise theirs |
| Never put both kinds of sum into one round | Not built. The audit would pass, but the first sum's own round shows the same watts |
| Refuse long plans' mornings unless `min_movers` nights change | Not built. `NightPrivacyTest` requires those moves |

Final peak as a share of round 0's, as the mean of four rosters of generated homes with k = 32:

| homes | long plans | with the exemption | without |
| --- | --- | --- | --- |
| 150 | 30% | 0.488 | 0.545 |
| 400 | 30% | 0.391 | 0.416 |
| 150 | 80% | 0.441 | 0.430 |
| 400 | 80% | 0.381 | 0.383 |

**Test.** `ExemptNightTest`, expected to fail. It has an update and a move, with k = 32.

`RANDOM` 9550108 (k = 3) leaves one short plan's night too, at 25fa98dc. It is not traced to this cause.
