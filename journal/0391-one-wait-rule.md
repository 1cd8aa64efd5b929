# 0391: One wait rule

**Problem.** Five stacked rules decide how long a step waits.

**Tried, and not merged.** One `StepDeadline` for relays and roles. Until the quorum it waits for the adaptive timeout. Each later answer
can only advance the deadline, to its own time plus the iteration's duration so far times `3 * missing / answered`. That factor is at
most 1, and the grace period at least 10 ms. Overdue answers are awaited only for a time that the caller grants. This replaced
`ReplyWindow`, `StepWait`, both polling loops and the interval for slow roles.

| simulated | stacked rules | `StepDeadline` |
| --- | --- | --- |
| Passing runs of seeds 2001-2200 in the three random scenarios; before the last change of the threshold | 597 of 600 | 599 of 600 |
| Field conditions with 600 homes, seeds 1-24: median gap; worst | 1.2%; 7.4% | 1.8%; 5.2% |
| Runs of those with 18 or more homes not counted exactly | 2 | 3 |

Seed 3 is one of the three, with 29 homes instead of 2, so `FieldTest` fails. The cause was not found, and 24 seeds do not tell
whether the rule is worse.

**Wrong guess:** that the threshold of a major loss could use `missing / answered` too. One dead holder of 30 then delayed round 0 by
more than a second, which `RareFaultTest` caught.
