# 3204: Revisions held an awaited poll open

**Found** with 200,000 homes. Round 0's poll began in an outage of 89% of them, which ended after 15 s. The poll took 90 s, until the revisions ended at the gate, and round 0 then counted 48 homes. In another run it came 21 s after an outage's end.

**Cause,** by reading. A relay takes a stream of answers for overload, and then neither repeats its polls nor closes. Each home that revised or restarted asked for its poll and answered it, about 100 a second per gateway. The others' polls were lost for good.

**Fix.** An answer to a poll that the home has asked for ends no silence.

**Test.** `RelayTest.requestedPollsNeitherDelayTheRepetitionNorTheEndOfAnAwaitedPoll`.

**Effect.** On the same seed and other machines, round 0 came at 66 s instead of 123, and counted 181,817 homes. That is one run.
