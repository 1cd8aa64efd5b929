# A2: one disk from before a restore erased confirmed runs

**Found by** model testers of the ledger and of the operator's tools. After a restore, one replica started with its earlier data directory.
Its log had a higher term, so cold recovery copied it to all replicas. In warm recovery it kept its log, and replicas served different totals.

**Cause.** A restore reuses the log positions after the backup, and recovery compared only positions.

**Fix.** A log has a `History`, in a checksummed file that is copied with it. `restore` writes a pending history with a random nonce. At the first start, the
lowest restored replica draws the restore id, lists all nonces, and appends `MarkRestored(id)`; the others copy that log. `ColdRecoveryRule` selects the majority's history
and then its highest log. The nonces let a replica that is still pending count for the history that started from its own restore, and for no other.
Warm recovery always copies. A replaced log of another history is moved to `superseded`, since it may be the only record of the lost runs.

| option | verdict |
| --- | --- |
| Raise the term | A replica that is restored alone would overwrite the live ledger |
| Derive the id from the archive | Needs no agreement, but two restores of one file get one id, and the disk of the first erases the second |
| The operator passes an id | Changes the procedure, and a repeated command line repeats the id |
| A restored majority overrules a replica that was not restored | That replica may have the only copy of confirmed data, and the operator is present. The start waits and says why |

`backup --allow-stale` had the same mistake, and now refuses logs of different restores. `backup` no longer needs the two barriers of journal 0075.

**Limit.** A restore by an earlier release has no id, so cold recovery cannot recognize a disk from before it.

**Tests.** `RestoreTest`, `ColdRecoveryRuleTest`. **Cost:** the first start after a restore copies the log once more on each disk; not timed.
