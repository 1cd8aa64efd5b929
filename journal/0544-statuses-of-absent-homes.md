# E2: offline homes were `selected` in an amendment, and disconnected revisions were not counted

**Found by** model testers of the history and of the operator's tools.

**Causes.** A joined token without a report counted as contact, but an amendment inherits its tokens. And one condition had to say either
"unreachable" or "has a revision".

**Fix.** Inherited agents start as unreachable, with their earlier `last_seen`. The new condition `UNREACHABLE_WITH_REVISION` is `waiting`, and an
amendment inherits it. Deriving the status on each read would have changed the statuses of stored final runs.

**A lead in the same class.** `AttendanceRecorder` threw when a run was reopened between two of its reads. It now reads under one lock and skips an abandoned run.
`AttendanceRecorderTest` covers the skip, but not the lock.

**Test.** `AttendanceTest.keepsDisconnectedHomesOfflineOrWaitingThroughAnAmendment`.

**Cost.** Homes are `offline` until an amendment's first report, about a second, as in a first run.
