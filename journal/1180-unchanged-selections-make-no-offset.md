# 1180: Homes lost an unchanged night plan to hide one changed home

**Found by** a model tester of journal 0980's fix.

**How it showed.** 60 homes revised their unselected default plan, and one also its base load. The amendment sent all 60 to the evening: 476 kW under a cap of 120 kW that the result had met.
In a first run with 33 changed homes, the batch was withheld, and 225 kW were published for 72 kW.

**Cause.** An unchanged load was counted as an offset plus a move that undoes it. The batch thus had 60 members but one change. `LoadGuard` rightly refused that total, and the root then made other changes by sending homes to their default plans.
With 33 changes, the 72 buckets of `LoadSketch` proved fewer homes than the 60 offsets had changed.

**Fix.**
- Under `price`, a home whose selected candidate is unchanged keeps its reference (`ReferenceChooser`), as reordered plans already did. It makes no offer and needs no move. The one changed home waits like any lone revision, and the 33 are an ordinary batch.
  A home that refuses the cost of that candidate, by its own beta or on a rest day, still makes an offer.
- The retry with default plans runs only under other costs, where the search can make up for it. Under limits, a home needs a third candidate for it. Otherwise the homes keep their counted shifts and are listed as `waiting`, as before journal 0980.
  If all other candidates break the limit too, the old bug remains under those costs. I first omitted the retry under any limit, which left 75 of 100 revising homes `waiting` in a `peak` run that had been exact.

**My first version applied both under every cost.** A model tester found five regressions within 15 minutes, all under `peak`.

| how it showed | now |
| --- | --- |
| New local costs of the selected plan were never counted | The index and the cost must be unchanged too |
| 100 homes revised, and the 25 whose load changed had no batch | **Open** under `price`, where nothing but a costlier plan could hide them |
| Opt-outs of homes that had kept their reference were offsets, the others moves, and the former too few | **Open** under `price`. An amendment with another cost anchors the new default plans |
| After a disk loss, resubmitting the latest plans did not resolve such a home | **Open** under `price`. It stays counted and follows its backup, as after added candidates |
| Homes that returned to their first plans stayed `waiting` | **Open** under `price`. Counting them takes the default plans that broke the cap |

I kept the four, since the old bug broke caps and doubled the cost in plain use.

I ran 200 random histories of four runs each: 130 enrolled homes, of which 5 to 130 move their default plan, change a forecast, revert or opt out. Five sixths of the runs have `price`, and some are fresh.

| of 800 runs | before | first version | now |
| --- | --- | --- | --- |
| Estimates | 6,394 | 5,698 | 5,299 |
| Runs with 32 or more | 98 | 77 | 77 |
| Instructions above the home's cheapest plan, under `price` | 10,197 | 3,123 | 4,005 |
| Histories that `PrivacyAudit` refuses | 18 | 7 | 7 |

17 runs have over 15 more estimates than before. The seven histories failed before too. Each has a combination of batches in which many homes repeat a change; I did not trace them, and they resemble journal 0801's leak.
The column "before" has the old audit.

| option | why not |
| --- | --- |
| No kept reference, and no retry under `price` | Built. The same runs had 9,208 estimates, 155 had 32 or more, and the audit refused 16 histories |
| The root keeps the last round (journal 0985) | Not built again. The root subtracts the batch but keeps its moves |
| A wider `LoadSketch` | Not built. It would prove the 33 homes, but the single one would still need others to change |

**Checkers.** `ReferenceChecker` accepts the kept reference. `PrivacyAudit` took a home's default plan as its anchor, which is wrong for every such reference; it now reads the anchor from the token.

**Tests.** `MovedLoadTest`: the two former expected failures, a case for each condition above, and an expected failure for each open row.

**Changed tests.** `movesAfterAFreshRunUndoNoBatch` and `movesThatUndoABatchInTheUnfrozenSlotsHideNoOther` offer the evening one run later, since homes that keep it make no offer now. Their first workloads run as two further tests, in which the one changed home may stay an estimate.
