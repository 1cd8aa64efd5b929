# 1522: The cost of a poll at a gateway

**Problem.** A poll cost a gateway 51 us in the benchmark of 1520, against a floor of 22 us for one TLS write and read.

| change, cumulative; single runs on a shared machine | us per poll | allocated bytes |
| --- | --- | --- |
| Shards, G1 with a young generation of 24 MB | 50.7 | 5,083 |
| The parallel collector with 128 MB, and the JIT's default inlining | 35.9 | 4,617 |
| Huge pages for the heap and for malloc; not kept | 39.5 | 4,623 |
| The poll, the holders and the zone's signal encoded once per thread; no queue entry and no promise per write | 30.9 | 3,507 |

Three alternating runs of everything, pacing included, while the machine was busier: 50.2, 50.9 and 52.1 us before; 39.7, 35.8 and 38.9 us after.
The first eight polls of a new process cost 66-75 us before and 59-61 after, because of the JIT.

With only 5,000 homes, which one core answered too slowly to keep the gateway busy, there was almost no gain: 44-48 us before and 42-47 after.

Each poll stores new objects in the old ones of its connection. G1 spent 15% of the CPU scanning those cards, the parallel collector 5%.
An adaptive young generation stayed at 64 MB on separate machines, with a pause of 60-580 ms every 7 s on three quarters of a core, so its size is fixed.
The cost is memory: 560-570 MB resident with 15,000 homes, against 456-642 MB. The live heap is 6.1 KB per home in both. A full collection stops the
gateway; with 100,000 homes that is not measured, because a process here has 20,000 file descriptors.

## What is left

| part | share |
| --- | --- |
| The kernel, including the receiver's TCP stack on loopback | 32% |
| BoringSSL | 14% |
| Netty's pipeline, engine wrapper and buffers | about 27% |
| Relay | 11% |
| Codecs | 10% |
| Garbage collection | 5% |

No function has more than 2% of its own. The samples fall on the first access to each of a connection's 40 objects, so this is memory latency.

## Probes

A probe costs 27 us here. A home that was not polled sent one every 9.5 s during a run, and I took 2.8 cores per 1,000,000 homes for a fair price of leaving a silent gateway within 19 s.
That was wrong. On separate machines the probes took 7-10 cores and 30% of the gateways' packets. One announcement had started every home's silence, so they came in waves
that saturated a machine for 3-4 s, and an iteration inside a wave took 3.2 s instead of 1.2.

The interval now grows by 50 us per host up to 50 s, and each home takes its own share between a half and all of that: 27,000 probes a second instead of 105,000, by calculation.
**The cost:** at 1,000,000 homes, those of a gateway that loses power move after 35-60 s instead of 19. A killed process still closes its connections at once.

## Not built

| option | why not |
| --- | --- |
| Calling the TLS engine without `SslHandler` | About 3 us, by the profile, for an own handling of alerts and key updates |
| An own TLS record layer | It would save most native memory, but is security code that no library maintains |
| 32-bit masked slots | 384 of 2,144 bytes and no packet, while packets are the limit (1524). The width would depend on a pool's power limits, and the check of a reply would have 32 bits |
| TCP keepalives instead of probes | They miss a paused gateway, and the simulator has none |
