# 2230: Backups have an order, and belong to no run

## Problem

A backup belonged to a run, and the ledger stored whichever arrived last. So a delayed upload replaced a newer one (H1), a date without a result had no backup (H8),
and the devices came back only with a run (H4). `ExpiredBackups` and `inheritBackups` moved tables between runs to soften that.

## Choice

The ledger keeps one backup per home and date, and one for its devices (`BackupCatalog`). Each has a number above the stored one and at least the ledger's time; the highest wins.
A host reads the closed runs, then fetches every backup, then restores all of a home's under its lock (`HomeStateReader`). Only then does it upload (`BackupUploader`) or offer plans to a run.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When to compare | After each connection: one query per home and reconnection | At a start and after a restore of the ledger. Nothing else makes either side old |
| How to find the backups | One query for all contents: a host of 5,000 imported homes would fetch 12 MB at each start | List the dates, and fetch those that can have a home state |
| A new home's first query | Always list the dates. One more message at each start changed the course of every seeded simulation, and four expected failures passed by chance | The check of the secrets says whether there is any backup |
| Limit on uploads | Four, then one per slot, as designed. Describing five devices would leave the last without a backup for 15 minutes | One command in flight, so quick changes share an upload. Dates without a result wait for the home's turn, up to 4 s at 200,000 homes |
| Compare-and-set | It would also catch an upload of a dead process that commits after its successor's read | Not built. That request had not reached the ledger when the disk was lost |
| Order of opt-outs | The number of the plans' latest request. A disk without plans has none | A number of their own, in `AGENT.opt-out-time` |
| Earlier backups | Converting them needs the homes' secrets | Each also becomes the backup of the devices, until its host replaces it |

A backup with a result's plan is not replaced by one of a host that does not know that run yet; a stale run list could otherwise lose the counted plan.

## Cost

Measured for a home with a car and a boiler: 573-610 bytes of home state per date and 306-371 for the devices. With padding, that is 1.9 KB per date and 1.1 KB: 6.8 KB per home, or 1.4 GB for 200,000.
Smaller blocks would show the operator more of a plan's size, so they stay at 1 KiB. Snapshots no longer hold replaced backups, which could double them. The ledger's heap has 16 more bytes per backup.
A home now also uploads before a date's run. This was not timed at scale.
