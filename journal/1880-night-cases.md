# The remaining cases of two dates

Seed 3033 of `HomeHistoryTest` ran a load 15 minutes too long, and a model tester had left five cases that were only documented.

## Seed 3033

The history ended with an old disk and a revision at the start of a slot, so the known issue blamed the restore. That was wrong.
Reserved plans of the later date had become current with a freeze until 01:15. Until then they continued the instruction, which had the earlier date's charge from 01:00.
The earlier date then moved that charge, and the continued instruction kept it.

The code applied such changes only if a plan started later than its takeover. That condition is gone: a continued instruction always follows the night, as the plan does.

## The five cases

| Case | Chosen | Rejected |
| --- | --- | --- |
| The instruction of D kept a run that D+1 had replaced | The view of D drops runs that D+1 does not instruct, and its `source` is then `nearest` | Null setpoints after midnight break a client that reads only D. Revising D's stored plans needs an atomic write of two dates |
| An opt-out was ineligible beside the next date's own run | Only a submission can be ambiguous. A switch between candidates is a move, so only a collision excludes it | A better sentence on the page, for a refusal without a reason |
| The same plans after `replace` undid another device's carried change | They keep the night that their power included, and replace anew | Treating them as a repetition, which would not replace a run that the other date has added since |
| `replace` left the part of a run after noon | 409, except with `elapsed=ignore`. This removed the special wording of the ambiguity's refusal | Extending the night to the end of the run: a heat pump's run lasts all day, so most pairs of plans would conflict |
| A rolling plan of 24 hours got 400 around a clock change | With the rolling query, within two hours of midnight, it is accepted, and the rest of a long day is 0 W | Accepting it always would shift a plan that follows the wall clock. Repeating the last step adds energy |

One cut remains by design: first plans of D+1 end D's setpoints at the horizon, also within a run.

## The history test

A restart of the test's host also restarted Jetty and repeated a TLS handshake. It now keeps the server. Of the remaining samples, 44% resolved the same token again, because one request derives an instruction dozens of times.
`InstructionCache` keeps those results until the next collection. Its first key held all versions of the date, which would have read evicted ones from disk.

The sweeps found six more failures in about 1,100 new seeds:

| Seed | Cause |
| --- | --- |
| 22218 | After a fast clock, request numbers were ahead of the backup's, so old plans seemed to follow it and to include its night. The time of their check must now agree |
| 23371, 24015 | An old disk derived a day that had ended anew, and dropped the restored record. Only a new submission does that now |
| 21047, 22313 | The test: its host never got the run that survived a restore, and its planner missed a run that the host had just learned |
| 23279 | A documented rule: resubmitted at 10:10, a default plan started its load at 10:00, so the device lacks 10 minutes. Refusing that would also refuse every plan from midnight that says "start now" |
