# 3114: A host with a full disk served its default plan after a restart

- **Found by** a model tester (2796).
- **Showed as** `source: default` after an offline restart, in 2 of 2 hosts on a full 2 MiB tmpfs; with the fix in 0 of 2.
- **Cause:** a round is stored by replacing a file, which needs free space.
- **Fix:** a host preallocates `rounds.reserve`, and overwrites it in place with the rounds that it cannot store. A start reads it first, and moves its rounds to their files once that is possible.
- **Rejected,** without building it: a filler file that the host deletes on a failure. Whatever has filled the disk would take that space before the final round.
- **Wrong guess:** that a task with a timeout of 0 still runs. The unit tests passed, and the real hosts had no reserve.
- **Limits:** a file system that copies on write may refuse the write, and a disk that is full at the first start of this release has no reserve. The record of elapsed slots is not kept there, so `/health` still warns.
- **Test:** `DiskErrorTest.aRoundThatCannotBeStored...`, with a later round and a torn write. **Cost:** 258 KiB per home and one synced write at the first start; no further write while the disk works.
