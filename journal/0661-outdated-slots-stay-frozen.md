# A5: unfrozen slots had outdated totals

**Found by** model testers of histories and of households. A second amendment with a shorter freeze reported 1.8 kW for a real 24 kW. After `--fresh`,
the selections exceeded the total by 40 kW.

**Cause.** No delta has frozen slots, but a token names the whole new plan set. Once such a slot was unfrozen again, nothing could add the missing part.

**Fix.** When a run opens, the ledger finds the longest freeze under which an ancestor changed a plan set or the roster, and freezes at least as much.
A plain maximum over all ancestors was simpler, but a mistaken long freeze without revisions could then not be undone. Opening the missing
slots as another batch would reveal a second sum over the same homes, and needs them online.

**Test.** `ContinuedRunTest.keepsSlotsFrozenOnlyIfTheyLackARevision`, which failed before.

**Cost.** Those slots cannot be optimized again, also not by `--fresh`.
