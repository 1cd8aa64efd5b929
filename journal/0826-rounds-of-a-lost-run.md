# An open dashboard showed the rounds of a lost run

**Found by** a model tester of the clients, in Chromium. A tab was suspended during a restore and the repeat of the lost run. It then showed the lost run's cost and charts as current.

**Cause.** Rounds were cached by the run's id, which a restore assigns again.

**Fix.** Rounds and charts are kept only while the id and `started_at` are unchanged. Fetching all rounds in every poll would repeat every total each second.

**Test.** `DashboardFaultsIT.verifyRoundsOfALostRunAreDropped`, which failed before. It gives the page the lost run through intercepted responses. **Cost:** none measured.
