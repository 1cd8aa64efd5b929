# A first run moved load into a day that was already final

**Found by** a model tester of the operator's tools, who repeated two days after an outage. The second published 2,247 W and a met cap at 02:00, for 20,997 W instructed.

**Cause.** `NextDayGuard` applied only to runs with a base.

**Fix.** A first run is frozen after midnight like an amendment: when it opens, or by opening again while it has no round. That waits until its homes have added the lookahead; reopening every run changed the order of runs without long plans.
With a round it cannot be frozen.
Ending it at once, like an amendment, would often leave the day at its default plans. So the next day's run waits instead, for at most half of its window, and the first run ends a join period before that start.

**A bug of the fix.** A model tester gave the first run a cutoff in five hours. It converged in seconds, and the next day kept its delayed start. The ledger now stores the delay,
and opens that run again without it once the first is final: `NextDayGuardTest.startsTheNextDayAJoinPeriodAfterAFirstRunHasConverged`.

**Tests.** `NextDayGuardTest.freezesAFirstRunBesideARunOfTheNextDay` and `letsAFirstRunSearchUntilAJoinPeriodBeforeTheNextDayStarts`; both fail without the fix.

**Cost.** Of two adjacent dates that are opened together, the first cannot move load past midnight. A model tester got 360 kW for 78 kW beside a next day that could have waited; journal 1145 fixes that.
The second starts up to 30 s after the first is final.
