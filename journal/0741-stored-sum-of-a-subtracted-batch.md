# C7: a small group that loses a home (open)

The rest of journal 0625. The only private way to count the other homes is to add the group's known sum again. Neither design below was built.

| who adds the stored sum | obstacle |
| --- | --- |
| The ledger, when an amendment opens | It does not know the current offers. If 47 of 48 homes have taken the revision back, it makes 47 estimates out of one. An amendment without a root would also change selections |
| The root, once the coordinator has seen that the connected members still offer it | Sound. It needs a command that stores the sum and each member's anchor and checksum, a task that gives the root a sum without pools, and the removal of newly frozen slots from the sum and the blinding |

**Test.** `RepeatedBatchTest.countsTheRestAfterOneHomeDisconnects`, an expected failure.
