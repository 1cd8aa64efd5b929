# Where the time goes at 40,000 connected homes

The starting point, 5a654a34: `fleet benchmark --gateways 2 --runs 2 --scenarios runs --round-trip-ms 40` on `mixed` (seed 71). Three replicas, two gateways and five fleets
shared 32 cores and one disk with some compilations. The table is the second, warm run, from the logs, `pidstat` each second, JFR and the files' modification times. It is one run.

| phase | ends at | homes done: 50%, 90%, last | cores in user + kernel mode: leader; 2 followers; 2 gateways; homes | what the rest was |
| --- | --- | --- | --- | --- |
| Join, to round 0 | 15.2 s | not recorded | 0.4 + 0.1; 0.5 + 0.1; 0.4 + 0.1; 4.3 + 2.1 | Each home syncs a file before its first answer: 349 MB in 40,000 files |
| Search to 1%: 8 iterations | 23.3 s | not recorded | 0.5 + 0.1; 0.8 + 0.2; 0.5 + 0.2; 2.6 + 0.8 | Waiting: 1.0 s per iteration |
| Rest of the search: 47 iterations | about 66 s | not recorded | 0.4 + 0.1; 0.7 + 0.2; 0.7 + 0.2; 2.3 + 0.7 | The same. The gap went from 1% to 0.02% |
| Close and backups | 69.1 s | not recorded | 1.0 + 0.3; 1.3 + 0.7; 0.7 + 0; 4.3 + 3.3 | 180 MB on each replica's disk |
| Final round on the homes' disks | 77.4 s | 75.0, 76.9, 77.4 s | 0.2; 0.5; 0.2; 3.1 + 3.9 | The shared disk: 385 MB |

- The operator used 166 CPU-seconds and 5.8 GB of traffic, for 61 polls per home: 68 us per poll. The homes used 327 CPU-seconds, of which 4.3 ms per home were not in the search.
- During the search 6 of 32 cores were busy, and no process used more than 0.7. So the machines mostly waited for each other: the steps of an iteration do not overlap, and each runs on one thread per process.
- The last homes on disk were last because 40,000 homes share one disk, which real homes do not.
- The cold run took 15.8 + 7.9 s to 1%, and enrolling took 76 s, 168 CPU-seconds of the first replica and 20 ms of CPU per home in the fleets.

**The limit.** Nine iterations of five steps, each one round trip of 40 ms, take 1.8 s. Nine polls of 40,000 homes at the floor of 22 us on each side take 0.5 s on 32 cores.
So this algorithm could reach 1% in 2.3 s, and took ten times that.

| samples on the leader's event loop and its other threads | share |
| --- | --- |
| Encoding and sending its own homes' polls | 25% |
| Attendance | 7% |
| Raft and HTTP threads | 17% |

A gateway spent 44% of its samples on sending polls, and 1.9 s in garbage collection. The benchmark did not record when each home finished a phase; it does now.
