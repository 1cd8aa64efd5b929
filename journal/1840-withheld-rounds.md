# 1840: Dry runs and conditional runs withhold their rounds

**Problem.** An infeasible cap became final, changed 96 of 101 instructions and raised the peak from 318 to 437 kW. Nothing could undo it.

| option | outcome |
| --- | --- |
| Commit the rounds, and hide them until one meets the limits | Rejected without building it. Each hidden total is seen, so after a failed first run every default plan has lost its novelty, and the retry leaves 32 homes per zone waiting |
| Let the next run continue a hidden round 0 | Rejected: it fixes the horizon and freezes the previous night, so a dry run would change something |
| Commit round 0 and the first good round together | Rejected: the moves were chosen as if round 0 were unseen, so a return to the default plan had no coin |
| **The root withholds every round, round 0 included** | Chosen. The search and the coordinator's tokens advance as usual, and the ledger holds nothing, so a crash needs no undo. The ledger refuses a dry run's tokens and an unmet first round, and cancels a run without one |

The cost: a conditional first run has no exact total of the default plans. Its round 0 is its first good total, and its standard profiles keep the preset shape.

## Four leaks, and the wrong guess behind them

I assumed that rounding the reported figures was enough. Each of these passed that test.

| leak | found by | first repair |
| --- | --- | --- |
| A curve of the default plans, rounded to 5 kW, against the exact result | A model reviewer | Dropped the curve |
| A shortfall rounded after subtracting a limit that the operator chooses | The same | Rounded the total first |
| The first prices were an affine function of the withheld default plans | The privacy audit, in 2 of 100 seeds | Rounded that total to 25 kW |
| The verdict was exact, so 14 dry runs measured a slot and isolated a revision of 1,234 W. Later prices fitted the total within 111-300 W | A model reviewer | Below |

All four have one cause: a withheld update can be repeated with one home more. So the root now rounds the **input**: the default plans and each update enter the search in steps of 5 kW per zone and slot.
Prices, proofs and the verdict then cannot depend on the remainder. That replaced the third repair. Noise was rejected, because repeated runs average it out.

`--only-if-met` needs the exact total in the end. Once the rounded one meets the limits, the ledger records its tokens, and the search continues from the exact total, which it usually reveals at once.
Rounding upwards instead would need no second stage, but adds 2.5 kW per zone: about 850 kW over 341 zones.

What remains: moves are exact, and a change above 5 kW shows in the rounding. A date allows 100 discarded runs.

## A bug that only a crash showed

Before round 0, polls carry no committed tokens, so no member says that it would wait again without the withheld sum. A new root found 0 waiting homes and never started. An epoch without a committed round now polls all members again.

## Open

A model reviewer showed both of these after the last repair.

- The steps are public, so one cooperating home can shift an update across one. 16 dry runs then measured a slot exactly. Secret noise per run, or reusing a withheld update until k more homes have changed, might close that.
- A rounded total can miss a cap that the exact one meets, so `--only-if-met` discarded a run with 1.2 kW to spare. The exact stage should begin within the rounding error. In that stage, a later update is also exact but not recorded.
