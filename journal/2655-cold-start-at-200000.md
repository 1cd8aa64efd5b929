# 2655: Where the 40 s after a power loss go

**Found by** a model tester, at 200,000 homes on 45 machines. **Measured, not fixed.**

`ledger-load --homes 200000 --runs 3 --backup-bytes 2500 --steps runs` wrote 1.6 GB per replica. All three were then started at once, on three cores in all, with a warm page cache. Each column is one start.

| phase, in seconds | 1.55 GB of log | the same, one replica 4 entries behind | a snapshot of 1.6 GB |
| --- | --- | --- | --- |
| JVM, and verifying every checksum | 7-12 | 5-6 | 8 |
| Recovery | 1, after the last replica listens | 1.5-1.8; 8.7 at the one behind | 1.8 |
| Loading, election and replay | 31 | 29 | 10 |
| First `/health` of 200 | **43.6** | **35.8** | **20.2** |
| CPU time per replica | 40-46 | 33-40 | 19-21 |

The first and last starts ran a profiler in one replica. The cores were busy throughout, so no timeout or wait is involved.

- **The replay dominates.** A busy ledger takes a snapshot only once its log is twice the size of the state, and backups grow both alike. So it replayed everything since its first entry. The enrollments were 43% of the state machine's samples.
- **The JVM is cold.** Its compiler threads were active for 31 s of the first start, and 16 s of the last. The collector took 3 s and 1 s.
- **The log is parsed four times:** to verify it, twice to find the last configuration, and by Ratis; the replay reads it again. The profile has 4.6 s for the four. A snapshot's MD5 takes 3 s.
- **A replica that is behind** copies and verifies its identical files again. That delays the ledger only if a majority is behind.

| option | gain | why not now |
| --- | --- | --- |
| A snapshot at a quarter of the state, also when busy | Up to half | It competes with the backups before a cutoff, which is why the policy waits |
| Link identical files, and verify only the others | 7 s, if a majority is behind | Changes the copy on which every recovery depends |
| Keep the configuration from the verification | About 1 s | Small |
