# E10: the members of a lost batch were `selected`

**Found by** a model tester of the history. The root stopped with an uncommitted batch of 100 paused homes, and the run reported 594 kW for a real 694 kW without a warning.

**Cause.** Adding a batch clears its members' offers. The next root starts from the committed tokens, and silent members do not offer again.

**Fix.** `OffsetState` remembers the anchor that a batch gave each member, who is an estimate until it is committed or the member answers on another token.
Restoring the offers would also make the coordinator plan batches with silent homes.

**Test.** `OffsetStateTest`.

**Cost.** 8 bytes per agent at the coordinator.
