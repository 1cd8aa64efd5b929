# 2507: Opening a run again dropped its deposit

A model tester set a date's inputs between an amendment's record of tokens and its first commit. The run opened again, and all 60 revised homes kept waiting; in a first run, 32 punctual homes did.

**Cause.** The deposit was abandoned with the run, but its total stayed seen, so the plans were no longer novel.

**Fix.** The ledger refuses to open a run again while it has a deposit, as it does a round trip later, when the run has started. A change of the grid or the schedule gets 409 in that window too, and can be repeated.
Passing the deposit to the new run was rejected: its zones and horizon can differ.

**Open.** The next date's round 0 and a run's close cannot be refused, and still drop a deposit.

**Test.** `DepositTest.aRunIsNotOpenedAgainWhileItCommitsItsFirstRound`.
