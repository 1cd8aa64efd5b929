# 2770: A run does not end while its deposit is pending

A model tester killed the only replica between an amendment's record of tokens and its commit, and restarted it after the cutoff. All 60 revised homes kept waiting, in 4 of 4 kills.
A run's close, the next date's round 0 and a reopening ([2507](2507-reopening-during-the-first-commit.md)) had the same effect.

**Cause.** Each dropped the deposit, but its total stayed seen, so the plans were no longer novel.

| option | why not |
| --- | --- |
| Take a total that was not revealed to be unseen | After a crash, no replica can tell whether the root's answer arrived |
| The next run takes the deposit over | The deputies' keys end with their run, and the zones, horizon and frozen slots can differ |
| The next run repeats the same total | It needs every home that moved in it. With one absent, the difference is that home's change |
| A deadline in the ledger's time | An outage uses it up before any deputy can be asked |

**Fix.** The ledger neither closes, finalizes nor reopens a run with a deposit. Only its commit or `DiscardDeposit` ends that state. The seen history is untouched, so the disclosure rule holds as before.

| sender of `DiscardDeposit` | when |
| --- | --- |
| The run's coordinator | No deputy has revealed the round. This replaces its `lostDepositId` |
| The leader's `RunFinalizer` | 16 s after it first saw the deposit past the run's close. Before the cutoff, at the latest in the middle of the margin |
| The next date's coordinator | Half of its window has passed |

A change of the inputs, the grid or the schedule waits for up to 8 s, and is then derived again. So it gets the answer that it would get just after the commit.

**Cost.** A run that is late because of an outage is final once a deputy has reconnected: the tester's script saw the round 5-10 s after the cutoff, including the replica's start.
That round can follow the cutoff. Homes learn of it as late as they would if the replica had died just after the commit.

**Open.** A ledger that returns just before the middle of the margin, or between that and the cutoff, gives the deposit up, because the run must be final by its cutoff.
So does a next date that becomes final first, and an amendment that ends a delivery run.

**Tests.** `PendingDepositTest`, `DateOrderTest.awaitsTheCommitOrTheDiscardOfADeposit` and `DailyInputsTest.appliesAScheduleThatRacesWithADepositAfterItsCommit` fail without the fix.
Half of the later runs of the random scenarios draw a reopening or an outage at their first deposit, and `LedgerChecker` requires that no run ends with one.
