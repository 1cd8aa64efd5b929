# 2290: A scheduled run lifted a committed cap (Q3)

**Found by** a model tester. With a loose upper limit in the date's inputs, the scheduled run ended 100 kW above a cap that `--reduce` had committed, without a warning.

**Cause.** A cap on the total existed only inside the run's upper limit, so whatever replaced that curve erased it: the schedule, `inputs set` and `inputs clear`.

**Fix.** `RunTerms` keeps the lowest cap per slot beside the nodes' caps, and `Caps` lowers every amendment's limit to them. Only a run's own `upper_limit_watts`, `no_limits` or `fresh` lifts any, with the warning `caps_lifted`.

| option | outcome |
| --- | --- |
| One record per reduction | Every later run of the date would store all of them, which grows quadratically |
| Keep the input's curve apart too | Not needed: no request lifts the caps and keeps that curve |
| **One value per slot** | 768 bytes per run that has a cap |

**Test.** `CapHistoryTest` compares seeded dates with a model of the caps; 40 seeds pass.

**Left.** A result of the previous release has no such record. Its cap on the total is inherited as before, and an input still replaces it.
