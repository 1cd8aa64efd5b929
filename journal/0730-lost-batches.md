# D2: the ledger guessed what a restore had lost

**Found by** a model tester of the first fix (journal 0667). After a restore that lost nothing, three revisions at `min_movers` 2 stayed out of every amendment,
and one trial run far ahead made daily runs leave homes out for weeks. A lost run further ahead than any other was not protected.

**Cause.** A restored ledger has no record of what it lost, so `RestoreGuard` guessed the dates from the lead times of other runs.

**Fix.** The guard is deleted. An enrolled home stores a `SentOffset` for each offset that it sends: the run, and hashes of the energy and the lookahead.
A run's definition lists the runs of its date that the ledger has recorded. An offer that repeats either hash of another run has the trait `REPEATS_LOST_OFFSET`.
`LostBatchRule` gives a batch the unknown offer (journal 0311) if it has such offers and fewer than `min_movers` others to hide them. If no part of it could
then be opened, it is not recorded, so that later revisions can still hide it.

Offline homes need no rule: a batch is near a lost one only if they share members, and one shared member is enough to report it. For the same reason,
lost disks matter only if all shared members have lost theirs. A disk of an earlier release has rounds without offsets, and reports each lost run that it has joined.

| option, reasoned about only | why not |
| --- | --- |
| A flag for any lost round on the host's disk | A host stores no round if the ledger dies between the release and the commit. A lost price amendment would block new revisions |
| A flag until the home has a new anchor | The homes that are left out could never be counted by revising |
| Any flagged offer protects its batch | One home that returns late would keep a batch of up to 62 new revisions out |

Reading the merged code showed two faults where this met the new batches of moved loads and carry-overs. A moved load always repeats the energy of a lost round 0,
so it is compared by a hash of its load. Carry-overs no longer count as new offers. Both have a test that failed before.

**Limits.** An offer that is in an uncommitted group of the backup is covered only by that group, as before, although a lost run may have split it.
Fewer than twice `min_movers` revisions that a lost run did receive stay estimates until `min_movers` others revise.

**Tests.** `LostRunTest` replaces `RestoreGuardTest`, which asked the ledger alone and whose two expected failures no ledger could meet together with its other cases.
`RosterChangeTest.countsThreeRevisionsAfterARestoreThatLostNothing` was an expected failure.

**Cost.** One write of the date's round file per offset at an enrolled home, and 8 bytes per run of the date in a run's definition. Not timed.
The unused copy of the restore id in the ledger's state is deleted; recovery reads it from the history file.
