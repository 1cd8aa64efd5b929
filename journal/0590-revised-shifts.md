# 0590: A revised shift was counted twice (A3)

**Found by** a model tester of privacy; the variant with a frozen night by a model tester of the core.

**How it showed.** After a price run, 70 of 150 homes submitted their selected plan as their only plan, or opted out. After three amendments all 70 were
estimates, and a limit was reported as met that the instructions exceeded by 63 kW.

**Cause.** The offset of a resubmitted selection equals the old shift. The root committed that batch with the old shifts, because the double count was
cheaper. The move that drops the old shift raises the cost, so it was never approved.

**Fix.**
- A member whose offset and move mostly cancel (`ShiftOverlap`) keeps its shift until the offset is added. If the counted load is its only candidate, it needs neither.
- The masked statistic of a batch counts these members. With `min_movers` of them, or with `min_movers` revised shifts before an amendment's first round, the root
  orders a move of the revised homes alone and approves all of it (`RevisionPolicy`). That batch is never committed with the last round's shifts.
- An amendment's first round may raise the cost for these shifts.
- Offset and move now cancel within one round, so they would hide no other home's revision. Such an offer does not count toward `min_movers` unless their sum changes the energy.

**Options.**

| option | why not |
| --- | --- |
| Drop the shift first, then offer the offset | Not built. A shift that keeps the energy never gets a batch, so the home would end at its old default plan |
| Never commit a batch with any stale shift | Not built. One revising home would keep all late homes out |
| A public trait in the offer | Not built. It tells the operator who resubmitted |
| Classify by the working shift alone | Built and failed: after a subtracted batch the relay held a reply with a statistic of 0, and the next batch gave -21,475 W for 41,175 W. The committed shift is now classified too |

**Tests.** `RevisedShiftTest`; the eight cases for this bug fail at 25b67d8. Both scripts hold, and the later one in three of three tries.

**Cost.** Up to four awaited polls. A home that resubmits its selection beside new candidates cannot move until a batch has its offset
(`homesThatMakeTheirSelectionTheDefaultMoveToANewCandidate`, an expected failure).

**A regression, found by a model tester of this fix.** At first that also held for homes that only reordered their plans, so 240 of them met no later cap.
Such a home now moves within its counted set and makes no offer, and its instruction is the counted load. See `homesThatMakeTheirSelectionTheDefaultStillMove`.

**Open.** Fewer than `min_movers` such homes in a batch of others are still counted twice until their moves are opened, which under `price` may be never.
See `aFewResubmittedSelectionsInABatchAreCountedOnce`.
