# 2792: A refused rolling amendment for today blocked tomorrow's

- **Found by** a model tester, by reading.
- **Cause:** the refusal ended the loop over both dates, on every attempt.
- **Fix:** tomorrow is examined in any case.
- **Test:** `AmendmentRoutesTest.aRefusedAmendmentOfTodayDoesNotBlockThatOfTomorrow`. It injects the refusal: a grid change under a cap is itself refused, and a raised floor did not refuse the amendment.
- **Cost:** none.
