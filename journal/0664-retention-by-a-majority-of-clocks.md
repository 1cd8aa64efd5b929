# A17: selections in force were deleted

**Found by** model testers of the ledger and of privacy. A leader that was 40 days fast for 5 s deleted tomorrow's selections, and the repeat of a date just past
35 days deleted its own base.

**Causes.** Retention used the entry's timestamp, and kept only the ancestors of final runs.

**Fix.** Each replica commits its clock hourly, and when it steps by an hour. Retention, and the deletion of past daily inputs, use the time that a
majority has reached. The ancestors of unfinished runs are kept. Limiting how far retention advances per entry would also cover one
replica, but a cluster that was off for a month would then erase removed homes weeks late.

**Open.** A ledger of one replica has no second clock: `RetentionClockTest.keepsSelectionsAfterAClockStepAtTheOnlyReplica`. Comparing the wall clock with
the monotonic one before a report is the next thing to try.

**Tests.** `RetentionClockTest.deletesSelectionsOnlyByTheClocksOfAMajority` and `keepsTheResultThatAnUnfinishedRunContinues`; both failed before.

**Cost.** One entry per replica and hour. Data is deleted up to an hour later.

**The same mistake elsewhere.** A model tester of the fix found that one invitation under a fast leader deleted all unused tokens. That uses the majority's
time too: `RetentionClockTest.keepsInvitationsUnderOneFastClock`, which failed before.
