# 3115: Three more ways to lose a deposited update (partly open)

**Found by** a model, as the rest of 2770. The homes of the update then wait until they submit other plans.

| case | cause | fix | test |
| --- | --- | --- | --- |
| The ledger returns late in the margin | The deadline was the middle of the margin, even if that had passed | It is the middle of the time that remains | `PendingDepositTest` |
| The next date becomes final first | That ended the run at once | The run keeps its deposit. The next date then had no poll, so its result counts on no night | `DateOrderTest.keepsADeposit...` |
| A planning run ends a delivery run | It never waited | It is refused until the deposit is committed or given up | `DateOrderTest.anAmendmentEndsADeliveryRun...` |

`LedgerChecker` now also requires that no delivery run ends with a deposit.

With 120 simulated homes and a margin of 6 s, an election takes 750 ms and the commit 230 ms more. Of the returns at 5 to 0.1 s before the cutoff, in 11 steps, those from 3.5 to 1 s lost the update. Now only that at 1 s does.

**Open.** If a leader has less than twice the commit's time before the cutoff, it gives the deposit up: `commitsTheRoundIfTheLedgerReturnsASecondBeforeTheCutoff`. Waiting would break the promise of a final run by the cutoff. The other options of 2770 need a later run to take the deposit over, and were not built.

**Cost.** After such an outage, a deposit that no deputy reveals delays the final entry by half of the remaining time.
