# 1105: A shared host missed a restore and the next removal

**Found by** a model tester of the operator's tools, in one of five tries.

**How it showed.** Agent 0 was removed, its host paused, the ledger restored from before that, and agent 1 removed. The host then refused agent 0, which was enrolled again, and accepted plans for agent 1.

**Cause.** The host fetches its agents when the count of revocations changes (0525), and the count was 1 both times.

**Fix.** The ledger sends a hash of the removed agents in place of their number. Gateways check their keys after every loss of the leader, so the keys still count only by their number.

**Test.** `RegistryTest.theRevocationHashTellsTwoRemovalsApart` fails without the fix.

**Cost.** None was measured.
