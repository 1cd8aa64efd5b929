# Load that an amendment moved stays uncounted after an outage past two cutoffs (open)

**Found by** a model tester of the core; the rest of journal 0949. The homes are listed as `waiting`, and an amendment of the next day counts them.

**No fix exists after the outage.** Let the next day's run have a round, let the amendment commit one that moves load into that day's peak, and let no home have a choice there. The ledger then fails until both cutoffs have passed.

| remedy | promise that it breaks |
| --- | --- |
| Withdraw the amendment's round | A committed round survives. Homes also follow it from its cutoff on, without the ledger |
| Count the load in a further round | Every exact total with that load has a higher peak than the last round, and the cost never rises. That holds without an outage too: the tester's control left the same homes `waiting` |
| Add the amendment's difference to the total | The same, and no recorded plan of the next day has that load |
| Open an amendment unasked | Nothing that the operator has not asked for raises a date's cost, and the day would change after its cutoff |

**Prevention trades promises.** The amendment's round would have to be refused whenever the next day may have a round before the homes carry the load over, which is whenever that run is open and lacks a later fixed start.
A feasible cap that needs the night would then be missed, although 25b67d8 meets it, and although the carry-overs are counted whenever they fit. Journal 1145 had to repair exactly that for first runs.

**Test.** `LateCarryOverTest.countsLoadThatHasMovedPastMidnight`, an expected failure.
