# D2: a restore let two totals isolate a home

**Found by** model testers of privacy and of the operator's tools. Two rounds 0 gave a home's whole default plan, and a repeated amendment its revision.

**Cause.** One flag protected the first run after a restore, whatever its date, and no amendment.

**Fix.** `RestoreGuard` marks each date's runs after a restore until one has recorded a batch. That batch leaves `min_movers` homes out, also in an amendment.

Which dates may have lost a run? Homes accept plans 60 days ahead, but protecting all of those would make 32 homes per zone estimates every day for two months.
The guard assumes that a lost run opened no further ahead than the requested run, any run with plans, or one day.

**Open.** A lost run that opened further ahead than any other, and is repeated on a later day: `RestoreGuardTest.protectsADateWhoseLostRunOpenedAWeekAhead`.
The hosts know the lost run, so a flag in their offers is the next thing to try.

**Tests.** `RestoreGuardTest.protectsEachDateThatMayHaveLostARun` and `protectsAmendmentsUntilOneHasRecordedABatch`; both failed before.

**Cost, both open.** A model tester of the fix showed two losses of inclusion after a restore that lost nothing. A date's first batch needs twice `min_movers` homes:
3 revisions at `min_movers` 2 stayed out, with 125 kWh published for 197 kWh and the warning `waiting`. And one trial run 30 days ahead made every daily run
leave homes out for weeks; only retained runs count now. The leak of a whole plan was worse, so the fix stays. A flag from the hosts would remove both costs.
