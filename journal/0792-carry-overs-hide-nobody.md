# 0792: Carry-overs revealed another home's revision (D3's rest)

**Found by** a model tester of privacy.

**How it showed.** A batch had 99 carry-overs and one revision. The previous day's totals gave the sum of the carry-overs, and so the revision.

**Cause.** Offsets whose sum is public counted toward `min_movers`.

**Fix.** An offer states whether it has a carry-over, and whether it has nothing else. `CarryOverRule` lets other offsets join pure carry-overs only if they could be opened alone.
Just leaving the revising home out would reveal its own carry-over, so a batch lacks none or `min_movers` of the known ones.

**Cost.** If fewer than `min_movers` homes both carry over and revise, `min_movers` homes stay estimates. Below twice that many carry-overs, all do.

**Open.** A home that offers no carry-over, because it is offline or has sent plans that include it, is missing from a public sum. That gives its change after midnight. Always omitting `min_movers` carry-overs
would hide it, but the next day would then never be exact after an amendment. The coordinator cannot know whose lookahead changed, and must not. A masked count of the changed lookaheads,
compared across the two dates, could tell; it was not built.

**Tests.** `SubtractionTest.carryOversHideNoRevision`, which now declares its carry-overs, and `carryOversHideThatOfAnOfflineHome`, an expected failure.
