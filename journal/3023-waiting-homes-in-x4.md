# 3023: The homes of case X4 do not wait for an update

[2702](2702-resolving-a-waiting-plan.md) says that all four homes waited from the first amendment on. That is no bug.

The case prints `offset_count` as "waiting". In a trace of two amendments, each opened an update of all four homes, and ended with `waiting_count` 0.
But every submission, at 8 minutes past the quarter, also changes the slot that has begun. No run can count that, so each home has the status `waiting`, with the reason that it differs in frozen slots.

So 2702's times do include a day of updates.
