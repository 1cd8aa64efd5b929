# 1521: Nothing at a gateway may grow with the whole cluster

**Problem.** Found by arithmetic for 1,000,000 homes on 64 gateways, before any such run. The figures are computed, not measured.

| message | before | now |
| --- | --- | --- |
| Presence | Two sets of 125 KB to each replica, every 400 ms, and every 10 ms while homes connect: 120 MB/s idle, and up to 4.8 GB/s | 4 bytes per host that came, left or spoke; at most every 90 ms |
| Software versions | 125 KB with each presence | Every 3 s: 8 MB/s |
| A revocation | Every gateway looked up all its hosts: 1,000,000 records | One query for 4 bytes per revoked key, and a lookup of the matches |
| Run list | To every home at each change | Not for round 0 or a resumed search, on which no host acts |

## Lost differences

| option | outcome |
| --- | --- |
| Sequence numbers | Need an incarnation for restarts, and rules for duplicates |
| A complete set every few seconds | A loss is wrong for that long, and the idle cost stays |
| **A sum of hashes of the set in each message** | One comparison covers loss, reordering, a restart of either side and an expiry. A mismatch asks for the complete set |

A gateway holds no directory of hosts: it asks the ledger per new connection, 4,096 at a time. After an outage of the ledger it still checks all keys, because a restore
may have removed hosts without revoking them.
