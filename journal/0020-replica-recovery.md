# Recovering a replica before Raft starts

## Problem

Raft assumes that a disk never forgets. With replica 1 restored from an old copy, a write that 0 and 1 confirmed is erased
when 1 and 2 elect a leader. A replica cannot detect the rollback, so every boot must be treated as one.

## Options

| question | options | choice |
| --- | --- | --- |
| How to catch up | Run Raft and only withhold votes; or copy the log first | Copy. Ratis's leader never lowers a follower's match index, so it would count entries that the follower has lost. Rejected from the source, not built |
| What to copy | A fresh snapshot; or the existing files | The files. A snapshot stalls every replica (0.3-2 s for 300 MB), and cold recovery needs the uncommitted tail anyway, so one transfer serves warm recovery, cold recovery and backups. Files with equal name, length and CRC are reused |
| How to talk with Raft off | A second port; two servers in turn; or a Ratis server without a group | No group. One port and one TLS setup, and connections survive the start of Raft |
| Who may format | A flag; an empty directory; or a marker with the credentials | The marker, needed at all replicas and deleted at first start. A flag stays in unit files, and an unmounted disk looks empty. A marker copied again is harmless, because the other replicas report logs |
| A new address | Raft membership change; or configuration | Configuration. Ratis keeps the first address it sees for a peer, so the configured ones are registered before the log is read. Cold recovery needs a fixed member list. Cost: the replica count cannot change |

Two additions to the warm and cold rules:

- Cold recovery blocks when a majority has no usable log. The highest remaining log could lack confirmed writes.
- Warm recovery starts one maximum election timeout after boot, so that an election with a forgotten vote has ended.

## Torn or corrupt

Ratis either refuses a segment with a bad checksum or silently drops the rest. After a power loss every replica can have a
torn tail, so refusing would stop the ledger; dropping would hide real corruption on a single replica. Each entry
therefore carries an index that was committed before it was created. Damage in the open segment is corruption if a later
valid entry proves that the damaged one was committed, and a torn write otherwise.

## What failed

- Ratis creates `sm/` only when it formats. The first snapshot failed, and Ratis only logged it. That error now stops the replica.
- Adding a group to a listening server races with incoming heartbeats (`previous != null` in `startFollowerState`). No
  fixed test hit it; random faults on five replicas did, at the ninth fault. `RecoveryInterceptor` refuses Ratis's calls
  until the group runs.

## Measurements

One JVM per replica, 256 MB heap, on a shared 32-core machine under other load. Clients sent 50 KB commands (6 MB for one
in 400) and reads to every replica, and each read was checked against all earlier confirmations. Faults were drawn from:
kill, empty disk, old disk, pause, silent partition, kill all. Snapshot thresholds were lowered to 12 or 32 MB.

| replicas | snapshot | faults | commands | reads | stale or lost |
| --- | --- | --- | --- | --- | --- |
| 3 | 20 MB | 31 | 6,613 | 1,655 | 0 |
| 5 | 20 MB | 23 | 8,553 | 2,146 | 0 |
| 3 | 300 MB | 19 | 5,983 | 1,496 | 0 |

Only the last row ran with `SnapshotDownloader` (see 0021), and the first ran without `RecoveryInterceptor`.

On a 2,000-agent cluster, a rolling restart, a replacement at a new address, a restore and a full file system each ended
with an identical final round. A restarted replica was healthy after 3.6-4.4 s, JVM start included. These tests did not
cut power: they check the fsync calls and simulate torn tails.
