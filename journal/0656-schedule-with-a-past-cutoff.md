# E12: a new schedule skipped the open run

**Found by** a model tester of the ledger. At 13:00, a schedule with a limit and a cutoff of 12:45 was accepted, and the open run ignored the limit.

**Cause.** The change looked only at the date of the new schedule's next cutoff.

**Fix.** It applies to every scheduled run that is joining. One whose new cutoff has passed keeps its own times. Refusing the change
would have kept the operator from setting tomorrow's schedule until the run starts.

**Test.** `DailyScheduleTest.appliesAScheduleWhoseCutoffHasPassedToTheOpenRun`, which failed before.
