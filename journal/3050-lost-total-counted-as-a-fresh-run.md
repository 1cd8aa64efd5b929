# 3050: A lost total used up a fresh run of every home

**Found** by the seeds of [2758](2758-sweep-of-new-seeds.md): a second run had no round (`RANDOM_ENROLLED` 8113209, 8114227, 8115033), or never opened an update (8115247).

**Cause.** If a root or leader fails between recording a total's tokens and committing it, the next total starts from the last round. The ledger marked that like a fresh run, so each home took its next plan for a second join, in every slot.
With k = 2 or 3 a home has two joins, so one failure left no budget for a fresh run. In a small zone (k = 5) two failures did.

**Fix.** At such a restart the ledger also stores the tokens that the total starts from. A member reads them as a rewind, which is no change, and its next step starts there. An update's step likewise starts at the counted plan, if any seen total has it.

| option | why not |
| --- | --- |
| Treat the restart as a step from the lost total | It charges each mover for a return that it did not make |
| Store only the index of the base total | Members do not know which total a token belongs to |

**Cost.** 9 bytes per home and lost total in the ledger, and two more tokens in one poll.

**Test.** `ChangeBudgetUseTest.aLostTotalIsNoFreshRun`. The four seeds pass on ef238223 with this change.
