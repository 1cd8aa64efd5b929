# 1213: `finalized_at` cannot be the time of the commit (rest of 0572)

**Found by** a model author of expected failures (journal 1202). `StalledFinalEntryTest` stalls the only disk while it syncs the final entry, and `finalized_at` precedes the end of that stall.

**No fix exists** while a final run has one `finalized_at` on all replicas. That value is then a function of the log up to the entry that makes the run final. All those bytes are fixed before the disks sync
that entry, and the sync can take any time. Two executions that differ only in that duration have the same value, and in one of them the commit is later.

| option, none built | why not |
| --- | --- |
| A second entry makes the run final | Its own sync can stall in the same way |
| A second entry corrects the time | A final run would change after it has been served, and the first answer is still early |
| Each replica reports when it applied the entry | Replicas would disagree, and a replay after a restart would make every run late |
