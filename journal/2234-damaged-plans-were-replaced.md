# 2234: Damaged submitted plans were replaced silently (H3)

- **Found by** a model tester.
- **Showed as** generated plans after one flipped bit, with `/health` `ok`.
- **Cause:** the planner took a damaged date for one without plans, and its new segment cleared the warning.
- **Fix:** a segment with only generated plans is named `.derived.segment`. Only such a one is generated again. Otherwise the record holds, the backup repairs the request, and the warning stays until the member submits.
- **Test:** `GeneratedPlansTest`.
- **Cost:** a damaged segment of an earlier release counts as submitted until the backup says otherwise.
