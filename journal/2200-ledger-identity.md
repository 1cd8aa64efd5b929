# A ledger's identity, and the sole voter

**Problem.** Recovery trusted any leader. A ledger that grew from one replica leaves files behind that name replica 0 as the only voter: the `init` output, data directories and backups.
Replica 0 is then its own quorum, leads a second ledger, and the others copied it (2201, 2202).

## Design

1. **Every format and restore draws a history id,** and the Raft group is derived from it. Two histories exchange no entry or vote. The directory is renamed to its group at the start, so earlier data opens unchanged.
2. **A replica follows a history that a majority of that history's voters has,** and copies only from a leader that lists it (`RecoveryScope`).
3. **A sole voter yields** (`SoleVoterRule`). It listens for 2 s, refuses Ratis's calls, and archives its log when any replica shows a later change of the voters. The process then restarts its services.
4. **A log is archived, not overwritten,** if it has another history or a commit that the copy lacks. Each archive has its own directory.

An old data directory has the ledger's own id, so the id alone does not help.

| how to tell an old sole log from a ledger that has shrunk to one | verdict |
| --- | --- |
| Compare the last configuration entries | Wrong: Ratis repeats the configuration in each term, so a copy that restarts overtakes the ledger |
| The ledger's list of replicas | Unknown before Raft starts, and a copy may list a replica that has not voted yet |
| A new history id at each sole start | Needs a lineage that grows, and stops a replica that is being added |
| A local file with the first sole start | Must be cleared in step with the log, or a removed replica supersedes the ledger |
| **The entry that made it the sole voter** | A function of the log. A snapshot's header keeps it in place of its repetitions, with no new format |

Only the last was built. Between histories, the later restore that the operator has confirmed wins (`History.getPrecedence`). That is the only use of a wall clock.

An exit instead of the restart would be simpler, but leaves the replica down without a service manager.

## Limits and cost

- A sole voter with old copies of both directories, an old backup or a new format serves until another replica calls (`MembershipTest`, expected to fail). It is indistinguishable from a restart. Its writes go to `superseded`.
- A sole replica's first start and its start after a restore take 2 s longer.
- A removed replica that is restarted stays `recovering`, and copies nothing.

## Campaigns

`ReplicaHistoryTest` mixes growth, replacements, demotions, restores and old, empty, restored and newly formatted disks, against a list of confirmed commands. 24 seeds of 8 steps passed.

The same mix ran on real processes under writes and reads, in six runs of 5-10 minutes. No read was stale, and no confirmed write was lost. One run ended healthy, one ended by a signal from its shell, and two at a stall of the whole machine. Two found outages, both fixed:

- A promotion hung (2203).
- After a demotion, one of the two voters was restored alone, and neither history had a majority. A replica that does not vote now breaks that tie.
