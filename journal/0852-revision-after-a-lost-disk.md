# After a lost disk, a revision was taken for a lost carry-over

Found by a model tester of the core. A host lost its data directory, and its homes then sent a new forecast. Each got 200 and `counted`, but the instruction kept the old
values, and the next amendment lacked 480 kWh.

**Cause.** The fix of B7 tried "backup minus the submitted plan" as the lost carry-over. Every change that all candidates share gives the counted set that way.

| option | verdict |
| --- | --- |
| Accept only a difference in the previous day's night | Still cancels a new forecast for the night |
| Drop the attempt | Brings B7 back |
| **Put the submission's digest into the encrypted backup** | Chosen. The attempt is made only for the same submission |

A backup of an earlier release has no digest, so its resubmitted plans count as a revision, as they did in that release. A backup grows by 12 bytes.

Test: `LostDiskTest.aLoadThatIsAddedToEveryCandidateIsARevision`, seen failing.
