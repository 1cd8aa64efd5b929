# D2: a lost run was unprotected if its homes had lost their disks too

**Found** while fixing D2 (journal 0730), as a regression of that fix. Only the first run after a restore was protected without the homes' reports, whatever its date.

**Fix.** The ledger also protects round 0 of the day on which that run opens and of the next. A schedule opens no run for a later date.

**No rule covers every date.** Take a backup, and let a run for a date D be lost together with all homes' disks; or let only the disks be lost. Ledger and homes then have the same state.
A rule that protects D in the first case leaves `min_movers` homes out in the second, and D can be any of the 60 dates for which homes accept plans. The same holds for the batches of a lost amendment.
Journal 0667 records what guessing further ahead has cost.

**Tests.** `LostRunTest.protectsALaterRunIfAllHomesHaveLostTheirDisks` was an expected failure; `protectsARunAWeekAheadIfAllHomesHaveLostTheirDisks` is one.

**Cost.** After a restore that lost nothing, up to two more first runs count `min_movers` homes per zone as estimates.
