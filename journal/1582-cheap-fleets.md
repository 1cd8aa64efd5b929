# Fleets for 1,000,000 homes

The driver sent each home's plans in a request of its own, a fleet held 8,000 homes at 200 KB of heap each, and 40,000 homes took 76 s to enroll on 32 cores.
The benchmark reported neither the phases nor who used the CPU.

## The join waited for threads, not for the disk

In the [first table](1580-where-the-time-goes.md) round 0 came after 15 s, and we blamed the homes' syncs on one disk. On tmpfs the last first answer of 16,000 homes still took 12 s, with 1.5 cores busy.
Each host started a thread to load its plans, and `Thread.start` is serialized. The hosts of a process now share a pool. The same commit stopped allocating 64 KB for each small durable write, and collects the fleet's garbage before a run.

| 8,000 homes, warm, alternating on 4 cores of a loaded machine | b1aee037 | with the pool |
| --- | --- | --- |
| Last first answer, s | 5.4, 4.7, 10.4 | 2.7, 3.9, 3.0 |
| The homes' CPU in a run of one iteration, s | 22.1, 21.5, 23.3 | 17.8, 19.1, 18.8 |
| Round 0, s | 10.7, 10.0, 17.3 | 10.2, 11.0, 9.8 |

With only 4 cores, key agreement then filled the time, so round 0 gained nothing. With 16,000 homes on 12 cores, one run each, the last first answer went from 12.1 to 2.0 s, and round 0 from 18.1 to 7.4 s.

## The other changes

These were not timed alone.

| change | why |
| --- | --- |
| A fleet generates or reads its homes' plans, for one date at a time | The driver sends 500 enrollment tokens per request and no plans. It holds its own copy of the plans, and checks each selection and the sum with its own code |
| 16,000 homes per process | A fleet's hosts take no lock file, which was half of its descriptors. Compilation took 76 s of thread time in the first 40 s of each fleet |
| New homes get a sibling's list of gateways | One handshake instead of two, and none at a replica |
| Enrollment pauses while 750 of a fleet's homes are connecting | Unpaced, it [overran the gateways](1581-million-homes.md). Waiting for each home's connection gave 200 homes a second, because a home waits up to 8 s before it dials |
| Above 50,000 homes, the bound takes its prices from 16,000 | Optimizing over 250,000 took 15 CPU-minutes. On 100,000 homes, the prices of 6,250 lost 0.009%. A warm start from them still needed 1,600 evaluations |
| `--homes-dir` | On one virtual disk, 250,000 homes enrolled at 490 a second, and on tmpfs at 1,650 |

## What remains

A warm run of nine polls costs a home about 2 ms, by `perf` on 6,000 homes, and the profile is flat: 20% cryptography, 14% its three durable writes, 13% garbage collection, and 50-60 us per poll.
Before round 0, each home accounts for seven X25519 operations of 66 us and one signature check of 120 us. Amazon Corretto Crypto Provider 2.5.0 has no X25519, and Bouncy Castle's fixed-base multiplication is no faster (62 us).
A real home has a core to itself, so this delays only the fleets: by about 3 s per run at 5,000 homes per core.

Of a home's 55-60 KB of live heap, 5 KB per loaded date are its plans. The rest is spread over hundreds of small objects.
