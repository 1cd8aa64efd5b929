# A1: a household was counted twice

**Found by** a model tester of the operator's tools. After "secret lost", "stolen" or "billed energy", an amendment had 9 agents for 8 homes.

**Cause.** The amendment's roster was the current one plus the removed agents that the base counts. A home with a new agent number was in both.

**Fix.** `ContinuedRoster` selects by household: if the base's agent stays, a newer agent with the same id is left out. The run has the warning
`homes_not_in_roster`, and the home's receipt says that it is not in the run. Subtracting the old plan is impossible: only the lost secret
decrypts its token, and the difference of two totals would reveal it.

**Test.** `ContinuedRunTest.countsAHomeWithANewDeviceOnce`, which failed before. The tester's script requires that the new device reads a
selection in the amendment, which no longer holds.

**Cost.** The new device has no committed selection on dates whose result counts the old one.
