# 0411: A home that has lost an earlier plan set

**Problem.** Frozen slots follow from all earlier tokens ([0312](0312-frozen-slots-from-earlier-tokens.md)). A home that lost its disk and submitted only its
latest plans again could move in an amendment, and then not read its own selection. The options were reasoned about; only the last was built.

| option | verdict |
| --- | --- |
| Backups hold the anchor | Doubles every backup, and does not give the frozen slots |
| The home does not move without all earlier sets | It stays out for the rest of the day, and members would need the earlier tokens |
| **The base's backup, plus the change between the inherited and the current token** | Chosen. A home that could move has the sets of both tokens |

This also resolves an amendment's earlier rounds. A host now backs up a selection that it read this way, so it no longer fetches the round again after the final entry.
A `--fresh` run still needs the lost default plan.

## Removed

| mechanism | replacement |
| --- | --- |
| Three passes over a closed round, for restoring, for finding missing backups and for storing them | The one resolution that queries use |
| Caches of fetched and of decrypted backups | The final round's cache, which new plans invalidate. A host without plans now fetches backups for each query on an unfinished amendment |
| The digests that each agent had offered, for receipts | `counted` is promised in an open run only if the host stores no other version. Otherwise the receipt is `if_cost_allows` |

With the fixes added, `host` and `attendance` lost about 80 of 3,149 lines, against a goal of 350. Each other candidate carries a tested or documented behavior:
a round number per agent, the stored enrolled keys, the marker for an old disk's plans, and the software versions of offline homes.

**Wrong guess:** that the second condition of `PlanStore.hasNewerPlans` was dead. Stores of 0a661ae hold aligned copies, and `AmendedDayUpgradeIT` failed without it.

## Removed agents of a shared host

Such a host keeps its key, so no gateway refuses it. A refusal in the receipt's query would come after the plans are stored. The run list's revocation count now includes
removed agents, and only hosts with several agents ask again when it changes. They then treat the agent as offline.
