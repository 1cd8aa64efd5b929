# 2507: Opening a run again dropped its deposit

A model tester set a date's inputs between an amendment's record of tokens and its first commit. The run opened again, and all 60 revised homes kept waiting; in a first run, 32 punctual homes did.

**Cause.** The deposit was abandoned with the run, but its total stayed seen, so the plans were no longer novel.

**Fix.** The ledger refuses to open a run again while it has a deposit, as it does a round trip later, when the run has started. Such a request now waits for the commit ([2770](2770-pending-deposits.md)).
Passing the deposit to the new run was rejected: its zones and horizon can differ.

**Test.** `DepositTest.aRunIsNotOpenedAgainWhileItCommitsItsFirstRound`.
