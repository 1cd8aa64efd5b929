# 1401: A root that fails between the record and the commit of round 0

**Problem.** Once round 0's tokens are recorded, no default plan is novel. With new replies, the next root must leave k random homes per zone at their
standard profiles for the whole date, and a roster of fewer than 2k plans gets no round at all. Four cases of `DeviceFaultTest` showed it: one root that damaged
its total kept 8 healthy homes of 112 out, and in `FaultyFirstRootTest` all 15. That breaks the promise that a faulty device keeps no other home out.

No selection can avoid it. If the operator has the total and the failed root's home is missing from the next one, their difference is that home's energy.

| option | why not |
| --- | --- |
| Permit a repeat with exactly the same homes and plans | Needs a reply from the excluded or dead root, a new flag from every member, and no home of the zone going offline in between |
| Holders release the same list again | Each would have to pin its list and its pool, and any of three per cohort may have failed |
| The root seals its total to a deputy | A new role and a new message |

**Choice.** A collector opens round 0 and reports it to the root, as it does with moves. It keeps nothing, so the coordinator asks it for the same report under the next
root. No mask is released twice, and the total is the recorded one. It costs one step in round 0, and one more home sees sums that are published anyway.

**What failed.** At first an agent that had opened an update was the last choice for every role. A faulty collector then damaged only one report, and so was never
accused three times and named (5 cases of `DeviceFaultTest`). It is now avoided only as a root and for updates.

**What remains.** If the ledger's leader fails in that interval, or the root and the collector both do, the split applies. It also does for a later update whose first
round is lost, because moves have followed it. Those homes are reported as waiting.
