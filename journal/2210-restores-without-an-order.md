# An abandoned replica made a restored sole replica archive its log

**Found by** a model tester of 2200, after two restores under an earlier release, the second with `--replicas 0`.

**Cause.** Every restore of an earlier release has precedence 0, so `SoleVoterRule` compared the positions of two unrelated histories.

**Fix.** Such histories have no order, and neither supersedes the other.

**Test.** `SoleVoterRuleTest`. **Cost:** if a ledger's last restore was under an earlier release, a backup from its time of one replica yields only if another replica calls within its first 2 s.
