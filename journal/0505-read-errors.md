# 0505: A failed read is not a missing file (B13)

**Found.** A model tester of the household interfaces. One `EIO` lost confirmed plans or an opt-out, or charged a car twice. With a full disk,
`source: selection` had a carry-over that no run had counted.

**Cause.** `Files.exists` and `Files.isDirectory` hide errors, and the empty result was cached and later overwritten. A refused write could leave its
file.

**Fix.** Only `NoSuchFileException` means absent. Any other error gives 503, or 507 for a write, and is never cached. A round waits in memory until
its file can be read, and a member stays silent. A refused segment is deleted and never indexed, and the next request is written even if it repeats
the latest version. An instruction with an unstored carry-over is `nearest`.

**The price.** A file that can never be read blocks its agent's date until it is removed. The error names it.

**Test.** `DiskErrorTest`.
