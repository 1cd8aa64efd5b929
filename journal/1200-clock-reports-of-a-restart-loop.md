# 1200: A restart loop under a fast clock deleted selections (rest of A17)

**Found by** a model reviewer of the journals, as the limit of [0732](0732-clock-of-a-single-replica.md).

**How it showed.** A ledger's only replica, 40 days fast, reported its clock 100 times in 1,000 s. Tomorrow's selections were deleted.

**Cause.** A step of the clock is accepted after 72 reports, which stood for 72 hours. But a replica also reports at each start.

**Fix.** `ClockReadings` counts an ignored report only if its time is an hour from the last counted one. Waiting until the new clock has advanced by 72 hours needs no count,
but a second step would then end the wait at once. That was not built.

**Limit.** A clock that stays wrong for 72 hours still deletes, as `docs/ledger.md` states. By then the results for today and tomorrow have ended. The replica cannot tell that from a long downtime, after which it must delete.

**Test.** `RepeatedClockReportTest`, which failed before. **Cost:** one more field in a snapshot of ledger format 6.
