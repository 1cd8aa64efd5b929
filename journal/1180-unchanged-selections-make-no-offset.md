# 1180: Homes lost an unchanged night plan to hide one changed home

**Found by** a model tester of journal 0980's fix.

**How it showed.** 60 homes revised their unselected default plan, and one also its base load. The amendment sent all 60 to the evening: 476 kW under a cap of 120 kW that the result had met.
In a first run with 33 changed homes, the batch was withheld, and 225 kW were published for 72 kW.

**Cause.** An unchanged load was counted as an offset plus a move that undoes it. The batch thus had 60 members but one change. `LoadGuard` rightly refused that total, and the root then made other changes by sending homes to their default plans.
With 33 changes, the 72 buckets of `LoadSketch` proved fewer homes than the 60 offsets had changed.

**Fix.** A home that still offers its counted load keeps its reference (`ReferenceChooser`), as reordered plans already did. It makes no offer and needs no move, so a batch has only homes whose load changes.
The one changed home waits like any other lone revision, and the 33 are an ordinary batch. A home that refuses the cost of that load, by its own beta or on a rest day, still makes an offer.

The retry with default plans is removed. It also broke caps when homes returned to the load of an *earlier* result. Such homes now keep their counted shifts and are listed as `waiting`, as before journal 0980.

I ran 200 random histories of four runs each: 130 enrolled homes, of which 5 to 130 move their default plan, change a forecast, revert or opt out, under `price` and `peak`, with some fresh runs.

| of 800 runs | before | kept reference | and no retry |
| --- | --- | --- | --- |
| Estimates | 6,394 | 5,451 | 5,698 |
| Runs with 32 or more | 98 | 72 | 77 |
| Instructions above the home's cheapest plan, under `price` | 10,197 | 3,219 | 3,123 |
| Histories that `PrivacyAudit` refuses | 18 | 7 | 7 |

The seven fail in all three columns. Each is a combination of batches with equal changes per home; I did not trace them, and they resemble journal 0801's leak.

| option | why not |
| --- | --- |
| The root keeps the last round (journal 0985) | Not built again. The root subtracts the batch but keeps its moves, and its successor does not know that batch's sketch |
| A wider `LoadSketch` | Not built. It would prove the 33 homes, but the single one would still need others to change |

**Cost.**
- Homes that keep their load no longer fill a batch. If 60 homes revise and 30 of them change their counted load, those 30 wait. Before, they were counted if the search moved enough others.
- As after added candidates, the token names the earlier plans, which the home needs after a disk loss to move again on that date.
- More homes have a reference that is not their default plan. In 3 of 52 fresh runs of the histories, 30 to 90 homes ended as estimates where at most 10 had before; two of those followed opt-outs of most homes.

**Checkers.** `ReferenceChecker` accepts the kept reference. `PrivacyAudit` took a home's default plan as its anchor, which is wrong for every such reference; it now reads the anchor from the token.

**Tests.** `MovedLoadTest`: the two former expected failures, `homesThatReturnToAnEarlierLoadKeepTheNightBesideOneChangedHome` and `homesThatRefuseTheCostOfTheirCountedLoadGetTheirNewDefaultPlan`.
