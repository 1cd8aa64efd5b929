# 0370: Revealing a round only after its sketch is durable

**Problem.** Random seeds `RANDOM` 2274 and `RANDOM_ENROLLED` 2002 failed the observer audit. A root had sent the coordinator a round that never committed, because the
leader lost its quorum. The next root's guard came from the last committed checkpoint, so it published a total 1-2 homes from the lost one. Under `price` this is no
coincidence: a repeated first move has the same result, except for the homes that have left.

| option | verdict |
| --- | --- |
| Commit each round one iteration late, with the next one's sketch in its checkpoint | Not built. No new message, but about 8 instead of 7 iterations to a 1% gap |
| Wait for the ledger between two iterations | Not built. A serial write and round trip in every iteration |
| **Announce by sketch, record it, then ask the root for the total** | Chosen. One ledger write and one round trip per committed round, beside the next iteration |

The guard moved from the checkpoint into the ledger's state. The sketch is linear, so it is now a part of the immutable `WorkingTotals`. That removed the three guards of
`RoundSelector` (working, reserve, last) and the count of unpublished iterations.

**Offsets commute.** Five other seeds left a batch out although the last round plus the batch was cheaper than the last round: the root only tried its working total, which
keeps moving while a limit is violated. A round is now the shifts of the working, deferred or last tokens, plus any number of the batches. Subtraction is the same
operation in the other direction. In two of those seeds a later round made room for a subtracted batch, which is now opened again; the same members reveal nothing new.

## What went wrong

- The first version failed 11 of 1,503 seeds on privacy. `readCheckpoint` caught every `RuntimeException`, including my `NullPointerException`, so each new root started from a
  sketch of zero. Decoding now catches only `MalformedDataException`.
- The test for the fix showed a run that stayed at round 0: under `price` the only total that the search reaches was too close to the lost one. A `--fresh` run with one home offline
  would have met the same. The root now omits approved sums from the end until the total can be revealed. The homes in those sums keep their earlier plans.
- A run without enrolled homes, such as `--classic --fresh`, could replace their result, after which the next run opened their default plans again. The ledger now refuses it.
- A home sent its offset again to each new holder set instead of a move, and in one seed never moved. It now alternates.
