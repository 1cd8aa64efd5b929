# D15: a removed home that was invited again was never erased

**Found by** model testers of the ledger and of the operator's tools. Its id was in new snapshots and backups after 101 days.

**Cause.** The agent's record was erased while the pending invitation kept its id in the grid. Nothing returned to that id, and expired
invitations were removed only by the next invitation.

**Fix.** The registry remembers such ids, and the hourly erasure completes once the invitation is cancelled or has expired.
Dropping every grid id that is neither enrolled nor invited is simpler, but a new home whose first letter expires would lose its node.

**Not changed.** A home that no retained run lists is erased within an hour of `enroll remove`, its node included. If it is invited only after that, it needs `grid set`.

**Test.** `RunHistoryTest.erasesARemovedHomeOnceItsNewInvitationHasExpired`.

**Cost.** One log entry per replica and hour while such an invitation is pending.
