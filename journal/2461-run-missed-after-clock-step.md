# 2461: A run was lost after a clock step or a pause

Found by a model tester.

- **Symptom:** A host booted with a stale clock, or was paused, and a run in the skipped time counted as delivered.
- **Cause:** Only a start of the process or a broker disconnection made a gap.
- **Fix:** Any minute without a publication is a gap, which replaces the interruption flag. A boot with a stale clock does not move the stored time back.
- **Test:** `MissedRunsTest.aBootWithAStaleClockMakesUpOnlyAnUnpublishedRun`.
- **Cost:** Not measured; one comparison per poll.
