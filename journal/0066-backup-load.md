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
time in which a lost disk needs the plans again. In those 30 runs it deferred every backup.

The paced upload was then run on one machine, with 140 hosts, 40,000 agents and each replica pinned to one core. All hosts
finished 18-34 s after the final round, partly during the 40,000 selection requests. No request failed, no command was
logged twice, and 495 of 495 health probes succeeded, the slowest in 0.65 s.

## Off the heap

At 1,000,000 agents a replica's live heap was 796-825 MB after one run. Backups were outside the retention budget, and
each date that has not passed keeps its own: two with daily runs, and all of them in a benchmark of future dates.

| option | verdict |
| --- | --- |
| Count them in the retention budget | Discards backups that were confirmed |
| Compress before encrypting | The length would reveal something about the plan |
| Durable files beside the snapshot | Smaller snapshots, but recovery, catch-up, `backup` and `restore` would each need a second transfer, and the format changes |
| A temporary file that the snapshot and the log rebuild | Chosen: the format stays, and nothing new must be synced |

The file holds the snapshot's own blocks, so a snapshot copies it without decoding. The heap keeps one offset per agent.
It was 262-283, 303-348 and 363-409 MB after three consecutive runs; what still grows is rounds and tokens, which the
retention budget limits. Peak RSS was 3.1 GiB with `-Xmx2g`, so the earlier `-Xmx3g` left no room in 4 GiB.

## Snapshots in the background

Wrong guess (0021): that writing to the page cache is always fast. After the third run, on a busy machine, the 1.4 GB snapshot
stopped all three state machines for 9.0-10.8 s. The state machine thread now only captures references, and the supervisor
thread writes. In three further runs, with snapshots that took up to 2.4 s, 4,679 of 4,679 health probes succeeded, the
slowest in 1.1 s.

## A backlog of runs

The pacer spreads hosts, not runs. On 560 machines, 26 consecutive runs had deferred their backups, and a minute after the
last one every host uploaded all 26 at once. The replicas answered 503 for the remaining minute of the test. Their logs
were not kept, so the cause is inferred from the timing and from this reproduction: 16 hosts restart with 9 runs to upload,
and three replicas share one core.

| 60 s, alternating | uploads finished, of 144 | failed health probes |
| --- | --- | --- |
| Before | 0, 0 | 34 of 86, 35 of 81 |
| One run at a time per host, one command at a time per replica | 57, 50 | 0 of 192, 3 of 178 |

The two changes were not measured separately, nor on many machines. Other jobs overloaded the machine in the last run.
