# Encrypted backups are the ledger's largest load

After a run each agent stores about 430 bytes at the ledger: 17 MB at 40,000 agents, 430 MB at 1,000,000. A round is
about 1 byte per agent. The search ran at 1,000,000 agents on the first attempt; the backups broke one-core replicas
four times.

| where | symptom | cause | change | result |
| --- | --- | --- | --- | --- |
| 1,000,000 agents | 85 MB stored in 65 s; a query 3 minutes after the run failed | 1 MB commands were resent after 400 ms | 128 KB commands, resent after 5 s | All stored in 2 minutes (C2 was also enabled); queries answered |
| 1,000,000 agents | Nine equal 501 MB snapshots in a row | Probably a request resent during the first | Skip a request if the log grew by under 0.1% of the snapshot | Not measured again |
| 1,000,000 agents | The kernel killed two replicas at 3.8 GB, after the second run | A 3 GB heap in 4 GiB; a snapshot buffered a whole run | Blocks of 1,024 backups (format 3) | Not measured again |
| 996 hosts | No quorum for at least 30 s after the final round | All backups came within 4 s, together with the selection queries and their retries | `BackupPacer` | Queries of all hosts succeeded after the next 30 runs |

The pacer is at the ledger because only the ledger knows the host count and the other runs' cutoffs. Its price is a longer
time in which a lost disk needs the plans again. In those 30 runs it deferred every backup, so the paced upload itself has
only a unit test. Backups still live on the replicas' heap; moving them to disk is the next step beyond 1,000,000 agents.
