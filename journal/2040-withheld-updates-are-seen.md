# 2040: A withheld update counts as seen

**Problem.** Rounding the inputs of a conditional run (1840) was the third patch of one leak, and a model reviewer broke it twice (1943). With one cooperating home, 16 dry runs measured a slot exactly.
Verdicts were wrong by up to 2.5 kW per zone. The cause of both: an update that no home knows as seen can be repeated with one home more.

| option | outcome |
| --- | --- |
| Secret noise on the rounding | Not built. Repeated runs average it out, and the verdict stays wrong |
| A dry run opens no update | Rejected at first, because it then predicts another run than the real one. Adopted below |
| Record every withheld round, moves too | Not built. The real run's moves would then need the coin. Of 100 homes, about 50 move and the other 50 cannot fill a pool, so a dry run would make its own cap infeasible |
| Let the next run start from the withheld total | Not built. A first run's total fixes the horizon, the roster and the zones, so the ledger would need a second kind of result |
| Record each withheld update | Exact, and covered by the disclosure rule. But the next run finds no novel plan, and must leave out k homes per zone, or all of fewer than 2k |
| **The same, and the next run may repeat exactly that update** | Chosen |

**The repetition.** The seen history notes that its newest total is withheld, with a digest of its base and of its homes' zones. A waiting home says whether its target equals the plan of its newest seen token in the unfrozen slots.
If all of a zone's homes in that total say so, they are updated together, and the others must obey the rule by themselves. The new total is then a seen one plus an ordinary update.

The rounding, its second stage and one kind of notice are deleted. The audit needed no new input, because it reads the recorded totals.
`ConditionChecker` now requires that each update is recorded before a move is polled, and that nothing else is recorded or revealed unless it satisfies the condition.

## The first version cost too much

At first dry runs and first runs recorded their updates too. I judged that cheap, because an unchanged update can be repeated. A model tester with 160 enrolled homes found otherwise:

| case | result | now |
| --- | --- | --- |
| A dry first run; then 10 more homes submit, or one revises | 10 or 32 homes wait all day; the peak is 11% or 40% higher | Enrolled homes have no conditional first run. Stand-ins begin a new seen history |
| `--only-if-met` fails by 75 kW because of 60 revisions; one of those homes goes offline; the same command | It passes, with 59 homes waiting and the instructions 74 kW above the cap | It is discarded while k homes wait that a withheld total has counted |
| A dry run without its update, as the repair of the first case's kind | "Can be met", where the real run fails by 75 kW | The verdict is unknown if the real run would update over 5% of a zone |

So a dry amendment opens no update after all, and costs nothing. An unknown verdict beside any possible update was rejected: in a busy evening of 40,000 homes, 32 revise every 30 s.

A failed `--only-if-met` keeps a cost. With 100 homes, of which 40 have revised, and k = 32 (`WithheldUpdateTest`):

| between it and the next run | homes left waiting |
| --- | --- |
| Nothing | 0 |
| More slots freeze, and another home revises | 1, as without it |
| One of the 40 revises again | **40** |
| That one and 32 others revise | 0 |

An exact verdict about 40 homes and an exact total of 39 of them differ by one, so only starting from the withheld total would avoid that.

**Wrong guess:** that a crash would be as cheap as before. The root is one of the withheld update's homes, so after its restart the repetition lacked it, and 33 of 190 homes were left out.
An attempt that lacks only absent homes is now repeated for 2.4 s, like one that strands a few.

Only the gate's updates precede the first round, since a later one would record the moves before it.
A conditional run used to end an open delivery run of its date, and is now refused instead.

## Open: feasibility is an exact sum

Withheld moves are not recorded. A model reviewer bisected the lowest met cap of one slot before and after one home revised, and got that home's charger to the watt in 37 dry runs.
The same figure is in an ordinary run's proof of infeasibility, where two runs suffice if too few homes can move (`FeasibilityDifferenceTest`). None of these remedies was built:

| remedy | why not |
| --- | --- |
| Fewer discarded runs per date | Ten still give each measurement to about 160 W, and the proofs remain |
| Record withheld moves | A dry run would make its own cap infeasible, as above, and the proofs remain |
| Round the proofs and verdicts | A chosen limit, or a cooperating home, shifts the steps. It would stop a reader who opens no runs |
| Secret noise of several kW on the limit, with a budget of runs | It bounds the exposure, but verdicts and proofs near a limit become unknown, which is a tenth of a small transformer |
