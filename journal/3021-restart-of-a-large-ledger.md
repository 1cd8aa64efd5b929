# 3021: A restart copied and replayed too much

**Found by** a model tester: 40 s without commits after a power loss at 200,000 homes. [2655](2655-cold-start-at-200000.md) has the first profile.

The data is that of `ledger-load --homes 200000 --runs 3 --backup-bytes 2500`. Three replicas started at once on four cores, with a warm page cache. Each figure is one start, until `/health` responded 200.

| each replica has | before | after |
| --- | --- | --- |
| 1.55 GB of log | 20.6 s; 27 s beside other jobs | Not changed, but see below |
| A snapshot of 1.6 GB | 10.9 s | Not changed |
| The same, and two are one entry behind | 14.3 s, of which recovery 6.5 s | 11.4 s, of which recovery 2.4 s |

- **A replica that was behind** copied its identical files, synced the copies and verified them again. After a power loss under writes, that is usually a majority. It now links them, and skips what it has verified in this start.
  That also saves 1.6 GB of synced writes, which this machine's disk hides.
- **A large ledger was never idle.** A snapshot waits until the log grows by less than 32 KiB a second, or has twice the size of the state. Thirteen backups a second exceed that rate.
  It is now also idle if it would need ten minutes to reach the size of a snapshot: 2.7 MB a second here, where the backups after a run write 50. So under steady backups a restart replays 0.4 GB instead of 3.2. That is by arithmetic.

| not built | gain | why not |
| --- | --- | --- |
| A snapshot during a burst of backups | Avoids the first row | It competes with them before the cutoff |
| A faster checksum than the snapshot's MD5 | 2.6 of 10.9 s | Every stored backup has the MD5, so both would stay |
| Read the backups from the snapshot in place | Under 1 s | It would keep old snapshots on disk |
| Hash maps for the invitations | Up to 2 s in the first row | Enrollments are replayed only until the first snapshot |

**Tests.** `RecoveryTest.replicaThatIsBehindKeepsItsIdenticalFilesInsteadOfCopyingThem`, `SnapshotPolicyTest.theSteadyBackupsOfManyHomesDoNotPostponeASnapshot`.

**Cost.** Under steady backups, eight times as many snapshots.
