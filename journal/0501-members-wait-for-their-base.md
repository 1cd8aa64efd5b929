# 0501: A member waits for the result that it amends (A4)

**Found.** A model tester of the ledger. A host that missed one amendment and returned during the next had up to 37 of 80 homes counted with their
load twice.

**Cause.** While the base was not on disk, `findIndexBefore` assumed the default plan, and the member cached its candidates.

**Fix.** A host loads an amendment with frozen slots only once the final round of its base is stored, and fetches that round itself. Until then its
agents are silent, and stay at their inherited plans.

**Test.** `HostHistoryTest.membersWaitForTheResultThatTheyHaveMissed`.
