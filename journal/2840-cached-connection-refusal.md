# SIGTERM demoted a healthy replica

**Found by** a model tester. A follower called a stopped replica once, and got SIGTERM soon after that replica had restarted. It had that replica demoted, so two of three ran and gave 503.

**Cause.** A gRPC channel in `TRANSIENT_FAILURE` fails calls with its last error, even after `resetConnectBackoff`. The leader did not check the request.

**Fix.** Polls of the members and the probe for a refusal make such a channel idle, so the call waits for a new connection attempt. The leader also polls the replica, and refuses to demote one that runs.
Other calls keep failing at once, because the routing of requests would otherwise wait for an unreachable machine.

**Tests.** `DemotionTest.refusalFromBeforeARestartIsNotReportedAgain` and `leaderRefusesToDemoteARunningVoter` failed without the fix. The tester's script passes with both triggers.

**Cost** (not measured). One more call per demotion at shutdown. A poll can wait its 1.5 s for an unreachable machine, as it does for a paused one.
