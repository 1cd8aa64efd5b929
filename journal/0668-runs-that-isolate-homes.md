# D6, D13: later runs that isolated homes

**Found by** model testers of privacy and of the operator's tools.

| how it showed | cause | fix | test, which failed before |
| --- | --- | --- | --- |
| A run with a `min_movers` below two homes' floor differed from the result in those two | They refuse, and all others move as before | With enrolled homes, a continuing run that asks for a lower `min_movers` gets its base's tree settings, since the ledger does not know the floors. A refusal came first, and left five simulator seeds without their second run | `ContinuedRunTest.keepsTheHigherMinMoversOfTheResult` |
| An amendment published one new home's fallback curve | The curve was added to a published total | New curves are added only as a sum of `min_movers`, and a removed home's curve stays | `ContinuedRunTest.addsFallbackCurvesOnlyAsASumOfMinMovers` |
| A repeat of yesterday differed in one home | The guard was deleted after an hour, but a date can be continued for 35 days | It is kept as long as the selections | `RetentionClockTest.keepsThePublicationGuardOfAPastDate` |
| A run for stand-ins only opened beside the enrolled homes' run, and replaced it | Only the new run's roster was checked | An unfinished run with enrolled homes blocks every other run of its date | `ContinuedRunTest.refusesARunBesideThatOfEnrolledHomes` |

**Cost.** A home that enrolls with a fallback curve after a date's result usually waits for the next date.
