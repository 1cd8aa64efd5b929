# Making Ratis 3.3.0 durable, bounded and quick to fail over

## Problem

The ledger needs confirmed writes on a quorum's disks, commands up to 32 MB, snapshots of hundreds of MB, and commits
within 3 s of a leader's death.

## Defects found

| defect | evidence | fix |
| --- | --- | --- |
| With append composition (the default), a follower acknowledges a request without storing it when another with the same first index is being written, even from an older term | Read in `NavigableIndices.alreadyExists`; reproduced in `FollowerAcknowledgmentTest` | Composition off |
| Without composition, a resent entry is acknowledged before its fsync | Reproduced in the same class | `DurableReplyInterceptor` |
| New segments get no directory fsync | Source | The state machine's `flush` hook syncs the directory when it has changed; a test checks the JFR fsync events |
| Snapshot transfer retains every chunk for a 24 s timeout, leaves partial copies and syncs nothing | A 300 MB snapshot exhausted a leader's 256 MB heap after 205 chunks of 1 MB. With 20 MB it had passed | The follower downloads it (`SnapshotDownloader`) |

## Decisions

**Large commands** are split into 1 MiB entries that one thread appends consecutively. Raising the entry limit would also
raise the write buffer and each of the eight outstanding batches per follower to 32 MB; not built.

**Snapshots are log entries.** Ratis's trigger counts entries, whose sizes here differ by a factor of 20,000, and fires at
different times on each replica. With an entry the stalls overlap, the leader can wait for an idle period, and the files
are equal, so recovery reuses them. Only the write to the page cache is on the state machine thread (20 MB: 8-44 ms in
the samples read; 300 MB: 0.3-2 s); the digest and fsync are not. 0066 moved the write off that thread too.

**Forwarding** uses one unary call instead of `RaftClient`, and resends as soon as the local replica sees a new leader. A
client would wait out its 3 s timeout on a paused leader.

**Wrong guess:** disabling commit-index entries to save an fsync. Followers then learned of a commit only with the next
heartbeat: they applied the same entry 252-254 ms after the leader, and every read at a follower waits for that. With
the entries, such a read takes 10 ms.

## Measurements

Three JVMs (Java 17) on loopback, on a 32-core machine shared with other jobs, so differences of a few ms are noise. A
bare 50 KB write with `fdatasync` took 1.3 ms.

| median | at the leader | at a follower |
| --- | --- | --- |
| 50 KB command | 7.8 ms | 12.6 ms |
| The same on tmpfs | 6.1 ms | 9.3 ms |
| Read barrier | 5.9 ms | 9.8 ms |
| 32 MB command | | 470 ms |

Most of the latency is not the disk. It was not profiled, because the root keeps iterating during a commit.

From the fault to the next confirmed command, ten trials each, with an election timeout of 500-800 ms:

| leader | minimum | median | maximum |
| --- | --- | --- | --- |
| killed | 0.74 s | 1.22 s | 1.85 s |
| paused | 0.71 s | 0.95 s | 1.27 s |
| silently partitioned | 0.61 s | 0.83 s | 1.03 s |

Three replicas and the load generator pinned to one core ran for 150 s without an election after startup. No shorter
timeout was tried.
