# 0410: A round's counts follow from the homes' answers

**Problem.** The fault scenarios `AMENDMENT` and `GRID` failed on seed 41: `moved_count` was 1 to 4 above the sum over the selections, with exact watts.
A repetition of `GRID` had 8 such rounds of 37.

Reading found two ways in which an answer loses the token's index. Both were closed together, so their shares are not known.

| cause | option | verdict |
| --- | --- | --- |
| An estimate has no index, so a client guesses it from the watts. The scenario's homes have copies of their default plan | Count a move only if the watts differ | Rejected. Stored totals count by index, and an amendment continues them |
| | Members never choose a copy of their default plan | Rejected. Two candidates can also differ only in frozen slots |
| | **An estimate has a `shift_index`** | Chosen. The checker verifies that one shift instead of accepting any |
| The reader took any plan with the counted watts, whatever its cost | **Take the token's index if shift and anchor are of one set. Otherwise require the counted local cost and moved flag** | Chosen. A home without such a plan is an estimate, even if its watts equal a plan |

The first guess was the reader alone. But `GRID` has no revisions, so no home there has two plan sets.

## Statuses

The history checker now compares each final run's statuses and counts with the selections (`ATTENDANCE`). Writing its rules showed a false figure: a late
home that disconnected was `offline`, and missing from `offset_count`. Its token shows that its anchor is the profile, so the token now decides.
A token cannot show whether a *revision* has an offset, so a revising home that disconnects is still missing from that count.

3,000 homes on real processes, one run each. All passed:

| seed | cores | scenarios | statuses compared, over 3 replicas |
| --- | --- | --- | --- |
| 41 | 32, shared | `AMENDMENT`, `GRID` | 45,000 |
| 52, 63 | 8, shared | Those, `LOOKAHEAD`, `DAILY_INPUTS`, `OFFSET_DISK`, `EMPTY_HOST`, `OLD_HOST`, `BATCH_LEADER`, `OUTAGE` | 108,000 each |
| 74 | 32, shared | `AMENDMENT`, `GRID`, `LOOKAHEAD`, `DAILY_INPUTS` | 63,000 |
| 85 | 32, shared | `STANDARD_FAULTS`, `BATCH_ROOT`, `TORN_HOST`, `CORRUPT_HOST`, `OVERLAPPING` (5 replicas) | 51,000 |
