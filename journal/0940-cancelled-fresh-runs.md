# An open `--fresh` run was checked only when it opened

**Found by** a model tester of the fix in journal 0731. If the next day got its result meanwhile, the run dropped load that this result counts. After an outage into the delivery day,
its final entry replaced the result by the default plans, also in elapsed slots.

**Causes.** `NextDayGuard` watched only amendments, and a run could end only by replacing or hiding the result. The check at the opening also ignored an open run of the next day.

**Fix.** A fresh run with a round ends like a first run (journal 0942), a join period before the next day starts. Ending it at once gave a model tester 165 kW in place of 99 kW.
 Hosts follow a round from the cutoff on, so it also stays after an outage.
One without a round is *cancelled*, by a run of the next day that may close first or by a final entry after its cutoff. It is `abandoned`, but hides no result.
The batches and sketches that a run records before its first round are recorded in the result that it continues too, so the next run knows them. A reopened amendment had lost such a sketch as well.

| option, reasoned about only | why not |
| --- | --- |
| End it as an amendment that changes nothing | Later amendments would inherit its settings, and so lose the result's limits |
| Refuse the next day's run | An experiment would block a scheduled run |
| A new state in the API | Programs that wait for `final` or `abandoned` would hang |

**Tests.** `FreshRunTest`, of which two were expected failures; `InheritedSketchTest.keepsTheSketchOfACancelledFreshRunWithMergedZones`; `ExportCommandTest.exportsTheResultBeforeACancelledRun`.

**Cost.** One flag per run in the snapshot. `--fresh` gets 409 beside a run of the next day that may close first.
