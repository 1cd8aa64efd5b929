# 0503: A host verifies the runs that a list omits (B12)

**Found.** A model tester of the household interfaces. After a restore, connected homes switched to a lost amendment at its cutoff, and a lost result
for tomorrow kept today's night fixed. A host that reconnected after the day stayed at `final: false` (E10).

**Cause.** A host compared its disk with the ledger only when it stored a new round of the same date.

**Fix.** Whenever the listed keys change, `RunVerifier` asks with the linearizable `GetRuns` about each date whose followed run is not listed. Runs
that the ledger lacks or has abandoned move to `lostRounds`, and govern only elapsed slots. A result that the disk lacks is fetched. Stored plans
release the slots after midnight when the next day's result is lost.

**Not chosen.** A restore id in the run list. The host would still have to ask which runs survived, and would have to store the id. The query alone
also covers abandoned runs and stale lists.

**The price.** A home whose only result is lost follows its default plan until the operator repeats the run.

**Test.** `HostHistoryTest.aConnectedHostStopsFollowingARunThatTheLedgerHasLost` and `aHostLearnsAFinalRoundThatIsNoLongerListed`; the two `aLost`
tests of `ElapsedSlotsTest`.
