# 2983: One home missed an update of all others

**Found** by `RevisionTest.admitsTheRevisionsOfAllHomesDuringTheSearch`, when a change of the opening shifted its history: 239 of 240 revisions were counted.

**Cause.** The home had answered a move just before its revision, and a lost packet delayed its request for a poll. That request came with the replies to the update's roll call, which had skipped the home. Alone, it could have no later update.

**Fix.** If fewer than `min_movers` homes ask during an awaited roll call that does not overlap the search, it is repeated once for them, with a wait of 1 s.

**Cost.** One step in that case. A request during the repetition still comes too late.

The same shift showed that `MutationTest.detectsMissingEpochFence` passed only by its seed: without the fence, the ledger's checksums refuse most stale rounds too. It now delays a round that keeps the last one's tokens.
