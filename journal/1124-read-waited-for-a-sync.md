# 1124: A failing sync blocked a stored instruction

**Found.** A model tester of the clients, by reading. With `EIO` injected into `fsync`, a restarted host answered 503 for a date whose files it could read.

**Cause.** Each load of a date synced its directory, because an earlier process may have been killed between a rename and that sync.

**Fix.** Readers do not sync. The load for a run, and a repeated opt-out that writes nothing, do so once per process. At its start, the host loads the current dates that way.

**Cost.** If a host is killed during a write and loses power before that sync, it may have served plans that it never confirmed, and then lack them.

**Test.** `PlanStoreTest.onlyARunWaitsForTheSyncOfAnEarlierProcessesFiles`.
