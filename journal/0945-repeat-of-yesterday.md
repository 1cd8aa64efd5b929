# A run for yesterday cancelled tonight's charges

**Found by** a model tester of the operator's tools. At 00:30, after a restore, the printed repeat command moved six of eight cars from 02:00 into yesterday's evening.

**Cause.** A run for a past date is fresh, and a fresh run was checked against its lookahead only if the date had a result.

**Fix.** With enrolled homes, a fresh run without a base is guarded like any first run (journal 0942), and its lookahead is also frozen if its cutoff is after midnight.
A refusal was simpler, but would have hit valid runs of plans that end at midnight, which the ledger cannot tell in advance.

**A second cause.** The same tester repeated today instead, with the lookahead frozen, and all eight cars still left the night. Without a base, a home took its default plan for the frozen load,
although it followed the result that the restore hides. Members and instructions now keep the night of the previous round on the host's disk, and join round 0 with it (journal 0735, whose limit applies).

**Tests.** `LostRunTest.keepsTheNightOfAHiddenResultOnceTheNextDayIsFinal` and `FreshRunTest.freezesARunningLookaheadWhenARestoreHidesTheResult`, which fail without the fix. **Cost:** such a run cannot move load past midnight.
