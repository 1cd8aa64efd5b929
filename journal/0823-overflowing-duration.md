# E9: an overflowing duration gave status 500

**Found by** the first whole run of the testers' 45 scripts for parts E and F, D8 and D15, at 1bc40616. 43 held.

**How it showed.** A JSON plan with the duration `PT9223372036854775807S` got 500.

**Cause.** `Timeline.divideEvenly` computed instants outside their range.

**Fix.** It refuses more than 100 years, in either direction.

**Test.** Two cases of `JsonPlansTest.refusesValuesThatDoNotFitTheDay`, which failed before.

The other script, `moved_replica_disables_gateways.py`, has the old manual's steps written into it, and the bug was in those steps (journal 0578).
`ServiceUnitIT.gatewayReachesAMovedReplicaOnceTheDocumentedFilesAreChanged` replaces it, and checks the manual's text.
