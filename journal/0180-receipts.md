# 0180: Revisions and receipts

**Problem.** The host asked the ledger whether the agent had joined, and then stored the plans. A join in between gave
`next_run_only: false` for plans that the run ignored. Any earlier join gave 409.

| option | verdict |
| --- | --- |
| `false` for every revision of an unfinished run | Untrue when the revision raises the cost, as a constant 90 kW does in `RevisionTest` |
| Hold the response until the run has decided | Takes up to the whole window |
| **Store, notify the member, then ask the ledger** | Chosen. A join that is not sent by the time of the reply has the new plans. An undecided outcome is `null`, and `admission` says why |

The ledger does not see a join in flight, so the host also remembers the plan sets that it has offered.

`next_run=true` must hold after a restart, so segment format 3 stores the opening time of the run that may not use the
plans. `DELETE` is a revision to the default plan alone. Removing the plans would leave a joined agent counted at a plan
that it cannot read, and any other at a profile that it will not follow.

**Wrong guess:** that removing the 409 was enough. Each revision causes a roll call, every read pinned the newest
version, and so did each reload of an idle date. The 17th revision before the start would have met the storage limit. A
version is now pinned when it is offered in a join.
