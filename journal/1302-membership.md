# Changing the replicas of a running ledger

**Problem.** The replica count was fixed at `init`, and a move took edits and a restart of everything. Journal 0020 chose that because cold recovery needs to know all members.

## Design

The registry lists the replicas, and Ratis's configuration holds only the voters. The leader moves the second towards the first, one step at a time (`VoterManager`). A command is thus one
registry entry, and any later leader finishes it.

| question | options | choice |
| --- | --- | --- |
| A new address | Change a replica's address; or a new number | A new number. Ratis keeps the first address of a peer, and old disks name old addresses. An address that never changes can be learned from anyone |
| A non-voter | Ratis's listener; or outside the configuration | Outside. By our reading, a listener is promoted without a check that it has caught up, is never marked as caught up, and when dead fails later additions. Not built |
| The voters at a snapshot | Ratis's `raft-meta.conf`; a file of our own; or a header in the snapshot | The header. It shares the snapshot's checksum, copy, backup and repair. Ratis's file can hold an uncommitted configuration |
| The CA key | A route; or a copy of a replica's directory | The copy. An operator token then cannot obtain the key |
| The group id | Convert it; or keep the initial count | Keep it, as `initial_replica_count` of later replicas. Stored logs and backups open unchanged |

**Cold recovery** takes the voters from the highest log that answers, and asks those, until nothing changes. If a later configuration was committed, a majority of these voters stored the entry that began the change,
so one of them shows it despite a minority of old disks. Reports name their voters' addresses, and requests name the caller's, so a replica with an empty disk finds voters that its `ledger.json` predates.

**Limit.** A disk from a ledger of one replica is a majority of its own voters. A replica that starts on it while cut off cannot tell that from an ordinary restart. It waits 2 s for a call from any other replica, which
covers the connected case, and delays each restart of a single replica by that much.

## What Ratis needed

| behavior of 3.3.1 | how we knew | remedy |
| --- | --- | --- |
| A new voter stops with `NoSuchFileException`: the snapshot offer that every new voter gets writes `raft-meta.conf` while the log is replayed | The first run of `MembershipIT`, at its sixth addition. 14 tests in one JVM had passed | `SnapshotOfferInterceptor` |
| A leader tells a running non-voter to shut down, and a non-voter stops at its own election | Source | `VoteReplyInterceptor`, `Candidacy` |
| A replica that starts in the middle of its own removal does not vote, so 2 voters never become 1 | Source; `MembershipTest` builds that log | `RaftControl.enableVoting` |
| A replica that became a candidate while elections were paused has no timer afterwards | Source | `Candidacy` raises its term |
| After a snapshot is installed, the next append can bring back a configuration from before it | Source | No candidacy until the log has passed the snapshot's configuration |

## Measured

`MembershipIT` goes from 1 to 3 to 5 to 3 replicas and moves each, with a run and a SIGKILL in each of the 9 changes, 300 homes and a gateway. On 4 cores of a shared machine, seed 1 took 191 s.
The history checker passed 12,157 calls; about half went to addresses at which no replica ran.
