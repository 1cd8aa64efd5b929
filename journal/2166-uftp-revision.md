# 2166: No UFTP export from a date's 1,000th run (X7)

**Found by** a model tester. `--amend-every PT1M` reaches that number.

**Cause.** `Revision` had three digits for the run.

**Fix.** It takes more digits from then on. Such numbers exceed all shorter ones, so they rise and stay unique, and earlier ones keep their values.

**Test.** `TotalExportTest.theRevisionRisesPastTheThousandthRun`.
