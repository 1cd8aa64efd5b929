# D2: the ledger guessed what a restore had lost

**Found by** a model tester of the first fix (journal 0667). After a restore that lost nothing, three revisions at `min_movers` 2 stayed out of every amendment,
and one trial run far ahead made daily runs leave homes out for weeks. A lost run further ahead than any other was not protected.

**Cause.** A restored ledger has no record of what it lost, so `RestoreGuard` guessed the dates from the lead times of other runs.

**Fix.** The guard is deleted. An enrolled home stores a `SentOffset` for each offset that it sends: the run and the anchor.
A run's definition lists the runs of its date that the ledger has recorded. An offer from an anchor that it has used in another run has the trait `REPEATS_LOST_OFFSET`.
`LostBatchRule` makes those offers a group with the unknown offer (journal 0311), or omits them while they are too few to be split. Other offers are opened as usual.

Offline homes need no rule: a batch is near a lost one only if they share members, and one shared member is enough to report it. For the same reason,
lost disks matter only if nearly all shared members have lost theirs. A disk of an earlier release has rounds without offsets, and reports each lost run that it has joined.

| option, reasoned about only | why not |
| --- | --- |
| A flag for any lost round on the host's disk | A host stores no round if the ledger dies between the release and the commit. A lost price amendment would block new revisions |
| Any flagged offer protects its whole batch | One home that returns late would keep up to 62 new revisions out, and the homes that are left out need not be from the lost batch |

**The first version leaked.** It compared hashes of the plans, and let `min_movers` offers with other hashes hide the rest. A model tester got an offline home's plan in four ways:
with undone carry-overs, with small revisions, with new disks, and with revisions that were taken back. A revised plan differs from the lost one only by the revision. It also withheld every moved load.

**Limits.** If nearly all homes lose their disks too, only round 0 of the first run is protected, as in 25b67d8. The guess covered more of that case, which
the ledger cannot tell from a restore that lost nothing; `LostRunTest` has it as an expected failure. An offer that is in an uncommitted group of the backup is covered only by that group, as before, although a lost run may have split it.
The homes that are left out stay estimates until they change their energy in a later run. At first they stayed out for good: a model tester got 373 kW for a real 493 kW.
Such a revision then hides an absent home only by its own change, as in any uncommitted group (journal 0624). Fewer than `min_movers` homes that were not in the lost run wait for a later batch.

**Tests.** `LostRunTest` replaces `RestoreGuardTest`, which asked the ledger alone and whose two expected failures no ledger could meet together with its other cases.
`RosterChangeTest.countsThreeRevisionsAfterARestoreThatLostNothing` was an expected failure.

**Cost.** One write of the date's round file per offset at an enrolled home, and 8 bytes per run of the date in a run's definition. Not timed.
The unused copy of the restore id in the ledger's state is deleted; recovery reads it from the history file.
