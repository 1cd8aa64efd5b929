# 0504: The backup replaces only plans from before the run (B3)

**Found.** A model tester of the household interfaces. After a lost disk or one damaged file, the ledger's backup overrode a confirmed revision or
opt-out, and repeating the request changed nothing.

**Cause.** Whatever plans a host had when it first read the backup were taken for those of an old disk.

**Fix.** Each version has the time of its request, and the ledger reports when each run started. A run counts the plans that are the latest at its
start or later, so only earlier requests can be outdated. A request to the running process is newer by any clock. A repeated request gets a new time.

**The price.** A copy of the disk from between two revisions during the search counts as newer, and its home follows the nearest of those plans.

**Test.** `HostHistoryTest.theBackupYieldsToPlansThatWereSubmittedAfterTheStart`, `RevisedPlansTest.aRepeatedRequestOverridesTheBackup`.
