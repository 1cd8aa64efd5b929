# D2: a lost run is unprotected if its homes have lost their disks too (open)

**Found** while fixing D2 (journal 0730). Without the homes' reports, only the first run after a restore is protected, as in 25b67d8.

**Attempt, built and undone.** The ledger also protected round 0 of the day on which that run opens and of the next, which met the test. A model tester then restored a backup that had lost nothing,
amended today and planned tomorrow. 32 of 80 homes stayed estimates, the total was off by up to 30 kW at a peak of about 100 kW, and no repeat counted them. That follows an ordinary restore, while the leak needs nearly all homes to lose their disks.

**No rule is right in both cases.** Take a backup, and let a run for a date be lost together with all homes' disks; or let only the disks be lost. Ledger and homes then have the same state.
A rule that protects the date in the first case leaves `min_movers` homes out in the second, and it can be any of the 60 dates for which homes accept plans. The same holds for the batches of a lost amendment.

That cost could be confined to lost disks, if each host reported that its data directory is newer than the backup. Neither time is recorded, an old copy of a disk would pass, and it was not built.

**Test.** `LostRunTest.protectsALaterRunIfAllHomesHaveLostTheirDisks`, an expected failure.
