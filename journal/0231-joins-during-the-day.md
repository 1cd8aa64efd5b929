# Joins and new plans during the day

**Problems**, found by reading the code:

- Cover cannot change a frozen slot. The difference of two results therefore showed a lone latecomer's elapsed load exactly, and the operator knows who it is.
- A revision had to equal the counted plan in all frozen slots, including those between its submission and the cutoff. Any new forecast failed that.
- A home that was not counted follows a recommendation, but a join and the next recommendation assumed its default plan.

| option | verdict |
| --- | --- |
| Count changes of frozen slots, as in 0230 | Fewer than 32 latecomers could never join. Used only for late joins of a first run, whose members do not know their profile |
| Overwrite the frozen slots at submission | The frozen count is unknown then, and most latecomers submitted the day before |
| Derive the counted values whenever a token is read | Needs every ancestor's token and plan set |
| The member stores a copy of its plans with the counted values in the frozen slots, and joins with that | Chosen. Tokens, backups and queries do not change. It costs one synced write |

The copy exchanges the followed and the counted values. Overwriting would also admit a plan that equals the counted one, which the home has not followed.
The instruction comes from the original, so it keeps what the home was told. The total's frozen slots are thus what was planned at the time, not a meter.

**Recommendations** are derived, not stored. Each agrees with the instruction of the run's base, recursively. A round that a host first learns during the day
freezes the slots that have begun. New plans get the instruction's elapsed values when they are submitted, so no submission time is stored.
A candidate with other energy in those slots is refused: overwriting it would make its load vanish.

**Under prices** a short plan's lookahead is its default morning, which a short plan's cover does not change. A few late joins therefore need lookahead movers too.

**PeakBound** stalled because a squared price at zero has no gradient. It now restarts with weight on the highest slot.
