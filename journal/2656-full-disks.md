# 2656: All replicas stopped with "disk full" at 1,000,000 homes (K51)

Both suspected causes were real, and either ends that third run (1581). It was not repeated at that size.

- The snapshot after two runs had 2.1 GB, so the next passed 2 GiB, where Ratis's digest overflowed. That is fixed (`SnapshotDigestTest`).
- The disks had 8 GiB. The old snapshot, the next one of about 3 GB and the unlinked backups leave about 1 GB for a log that may reach twice the snapshot. The manual now asks for eight times the snapshot.

**Check.** Three processes on file systems of 48 MB were written to until all three had exited. Each named 0 MiB of free space. With more space they restarted, and each had the last of 49 confirmed writes.
