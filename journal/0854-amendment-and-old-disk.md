# An amendment counted the plans of an old disk

Found by a model tester of the clients. A host got an old copy of its directory, with an opt-out that had since ended. Its instruction ignored that version, but its member offered
it to the next amendment as a revision, and the car never charged.

**Fix.** The member asks the same predicate as the instruction, `InstructionFinder.hasOutdatedPlans`. With outdated plans it stays with the counted plan set until the home submits again.

Test: `HostHistoryTest.anAmendmentIgnoresThePlansOfAnOldDisk`, seen failing.
