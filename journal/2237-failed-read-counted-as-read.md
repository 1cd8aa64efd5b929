# 2237: A failed read of the backups counted as read

- **Found by** a model tester, by reading.
- **Showed as** no case; the host would have accepted new devices and overwritten its backup.
- **Cause:** `RoundSynchronizer` marked a run complete after any failure but `UNAVAILABLE`.
- **Fix:** it repeats the read. A date that has not been restored is neither uploaded nor offered to a run.
- **Test:** `RoundSynchronizerTest.aRefusedReadDoesNotCountAndIsRepeated`, `aDateThatCannotBeRestoredIsNeitherReplacedNorOfferedToARun`.
- **Cost:** a home whose backup cannot be restored stays out of the runs of that date.
