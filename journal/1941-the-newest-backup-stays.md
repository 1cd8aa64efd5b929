# 1941: A home's newest backup stays

**Problem.** A model tester replaced a home's disk after three days of downtime, which is how long a new SD card takes. Its device descriptions were gone: their only copy was in the backup of a date, deleted 25 hours after that day.

| option | verdict |
| --- | --- |
| State the limit | Confirmed data is lost, and the car is not charged |
| Keep all backups for 35 days | 28 GB at 1,000,000 homes |
| A separate backup of the devices | A second write path, with its own queue, turns and merging |
| Leave the last backups in their runs | A table has 12 bytes of heap per home, however few it holds |
| **One table of expired backups** | Below |

When a result's backups expire, those of homes without a newer one move to that table, by the method with which an amendment inherits them. A new backup deletes the entry, so the table has only the homes that are away.
A backup now ends with its date, from which the key follows. A host asks once per process, before its first own backup, and only if the run has none of it.

The devices return when the host next reads a closed run, so not while the operator holds no runs.

**Also.** The entry of a restore had the time 0. So the dates up to the next day were not treated as having a lost run, only the first run after it. The simulator stamps that entry itself, which hid this.
