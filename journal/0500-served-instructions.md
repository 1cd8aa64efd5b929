# 0500: A host records what it has served (B4)

**Found.** Model testers of the household interfaces, of histories and of the operator's tools found seven ways to rewrite elapsed slots, so that a
car charged twice or never: a kill during the search, a restore, `?next_run=true`, a request for yesterday, a revision at a host without a round, an
opt-out after a lost disk, and an amendment between plans of equal power.

**Cause.** Each read derived the past again from the stored plans and rounds. Whatever changed those inputs changed the past.

**Fix.** From the start of a day, `HomeSchedule` syncs each derived instruction to `rounds/served/DATE` before it returns it. The next derivation
prefers the candidates that continue the record's elapsed power, then its setpoints, and overlays both. Each change of plans or rounds records before
and after itself, because a device follows an instruction without reading it again.

- A round that is not final comes into force at its cutoff, so the record is continued from that slot.
- A new or old disk has no true record. The ledger's backup proves that the home had followed a round, which then replaces the slots before this process began to serve.
- Reserved plans were never checked against the slots that elapsed afterwards. An amendment skips them if their nearest candidate moves energy across the boundary.
- A member moves only among plans that also have the same setpoints in the frozen slots.

| option | verdict |
| --- | --- |
| Store only the elapsed prefix, before each change | Not built. It misses changes without an event, such as a damaged file, and a leader with a fast clock would freeze future slots for good |
| Keep the record in the file of the rounds | Not built. One damaged file would lose both |
| Record from the first submission on | Not built. A shared host would write every agent's plan for each round of the day before |
| **Store the whole instruction, from midnight** | Chosen. It costs two fsyncs per change on the delivery day |

**Test.** `ElapsedSlotsTest`, and `HomeScheduleTest`, whose seeded histories now have reserved and refused plans, missed and lost runs, read errors
and requests for past days, and check elapsed setpoints.

Two of the testers' scripts now stop in their set-up. The control homes of one reserve plans that repeat an elapsed charge, which is refused.
The other requires homes to keep naming a run that a restore has lost.
