# A17: a single replica's fast clock deleted selections

**Found by** a model tester of the ledger; the rest of journal 0664.

**Cause.** One clock was its own majority.

**Fix.** A report that is over a day ahead of the last accepted one is ignored, up to 72 times in a row. A replica reports hourly and at each start.

| option, reasoned about only | why not |
| --- | --- |
| Compare with the monotonic clock | It does not survive a restart, and a wrong clock most often comes with a boot |
| Limit the advance per report | It deletes older data meanwhile, and never catches up with a first report of 1970 |

**Limit.** A clock that stays wrong for 72 reports still deletes. Unless restarts caused them, the results for today and tomorrow have ended by then.

**Tests.** `RetentionClockTest`; three cases failed before.

**Cost.** Downtime looks like a step. After over a day of it, a single replica deletes and erases up to 72 hours of uptime late. One tester's script for D15 steps
a single replica's clock and expects the erasure at once, so it now fails. `EnrollmentRoutesTest` covers that erasure.
