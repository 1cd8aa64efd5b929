# 1562: Backups in shards, in turns

**Problem.** In `ledger-load`, 40,000 homes that read their backups took 9.3 s, and 1,000,000 had not finished after six minutes. A read decoded its whole block of 384 KiB.
That was cheap for a host of thousands of agents, for which [0066](0066-backup-load.md) chose it. A compaction or an amendment copied all backups under the ledger's lock.

Backups are now plain records with an offset per agent, in shards of 32,768 agents. A read is one system call: 5.6-8.2 s for 1,000,000, all of it the requests. A compaction copies one shard.
An amendment copies the inherited backups or its own, whichever are fewer.

## Storing

1,000,000 backups of 800 bytes took 26-29 s with all three replicas on four shared cores.

| finding | response |
| --- | --- |
| The queues hold 45,000 backups, and all homes send at once. A refused one comes again after 13 s with all the others (by reading) | Homes take turns by agent number, 50,000 per second. Below 2,000 homes nobody waits |
| The final entry waited at most 8 s | It waits for the turns plus a half, at most a tenth of the window |
| The log's growth caused a snapshot, which only copied the same backups | The policy compares the log with the live backups too. 107 CPU-seconds fell to 71 (single runs) |

| rejected | why |
| --- | --- |
| A queue at the gateway | It would have to outlive the hosts' timeouts and remove their repetitions |
| Larger batches | The profile is flat: TLS, checksums and copies per byte, little per entry |
| Backups outside the log, on two replicas | Needs its own recovery, restore and membership change, to save a third of the bytes |

Backups remain the ledger's largest cost per run: 24 us per home at each replica.
