# Restoring a backup that was taken during a run

## Problem

Found by reading the code: a restored ledger resumed the backup's unfinished runs. Epochs and
iteration ids, and so token pads, were used again; the run could become final a second time with
another result; and homes would encrypt that result under the same key and constant GCM nonce.

## Options

| option | verdict |
| --- | --- |
| Refuse a backup during a run | Fails for `--allow-stale`, where the only surviving disk is mid-run |
| Finalize the run at the backup's last round | Publishes a final result other than the one that homes follow |
| A marker file; the replica commits a command at startup | Races with deadlines and roots, and one restored replica could end a healthy ledger's runs |
| `restore` appends `MarkRestored` to the log, in a higher term | A replica restored alone would win cold recovery and erase confirmed writes |
| **The same entry in the backup's last term** | It precedes every later command and is identical at all replicas |

The chosen option has one hazard: a replica restored alone ties with a live log that is exactly one
entry longer than the backup, and recovery compares only positions. `backup` therefore commits two
barriers after its download. `--allow-stale` cannot, so that file must be restored at every replica.

`MarkRestored` makes active runs `ABANDONED`. They stay listed, so their ids and UFTP revisions are
not reused. An abandoned run also hides its date's earlier result, which it may have replaced. The
first run after a restore counts as a repeat, because a lost run may have opened the same joins.

The backup nonce is now a keyed hash of the plaintext. That also covers a rollback of a majority of
the disks, which nothing detects. Token pads are not protected in that case.

## Limit

A run that opened after the backup is unknown to the restored ledger, so its id is assigned again.
Its key, from which pads derive, is not.
