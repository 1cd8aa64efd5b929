# 1523: When all homes connect at once

A handshake costs a new gateway 2 ms, a third of it for the JIT. So 16,000 homes need half a minute of one core, and everything depends on wasting none.

| problem | how it showed | change |
| --- | --- | --- |
| The queue of handshakes was first in, first out | Its head was always about to time out. 15,000 homes on one core started 50,775 handshakes, and took 51.8 s | The newest starts next: 19,376 handshakes and 32.9 s. Single runs |
| Homes gave up after 1.5 s, and tried the next gateway twice a second | 1,000,000 homes on 80 gateways: after 3 minutes 15% were connected, and the JVMs got 5% of their cores | From 4 gateways on, a home waits up to 17 s in a queue, and backs off exponentially with full jitter. It knows the number of gateways from its disk, even after a power failure |
| Accepting outran the handshakes | "Too many open files" in that run, also at the replicas | The port stops accepting at a limit on all its connections |
| Without a leader all gateways fall silent, so every home dropped its connection | By reading the code | A home keeps the silent connection until another answers. A gateway without a leader starts no handshake |
| A replica served a share of the homes | Its death then cost a reconnect as well as an election | With three standalone gateways, replicas come last in each home's order |
| Netty compressed each certificate with zlib | 3% of the samples | Off |

All 15,000 homes of the benchmark in 1520, three alternating runs on two cores: 38.0, 38.1 and 44.7 s before, with 3.2-4.0 ms per home; 26.0, 24.1 and 23.3 s after, with 2.1-2.2 ms.
With the timeouts of 64 gateways, one core took 32.2 s and 1.9 ms per home.

5,000 homes were polled while 5,000 more connected. One core ran each group, which limited the handshakes to about 250 a second, so this is a mild test. Three alternating runs:

| time per poll, ms | before | after |
| --- | --- | --- |
| Without handshakes | 255, 239, 218 | 238, 241, 196 |
| During them, median | 386, 299, 286 | 232, 230, 206 |
| During them, worst | 559, 420, 443 | 399, 389, 378 |

**My first backoff was wrong.** It grew linearly to 8 s and reset the timeout after each refusal. That is still 100,000 attempts a second from 1,000,000 homes, against a capacity of 15,000.

**Kept:** the hybrid post-quantum key exchange. X25519 alone saved at most 0.2 ms, and recorded traffic has the homes' tokens and statuses.
