# 1923: Gateways evicted the handshakes that they had paid for

**Problem.** All 64 gateways of [1,000,000 homes](1921-million-homes-again.md) were killed and restarted during a run. After 65 s a third of the homes were back, and each gateway had refused
as many connections as it had opened. Homes logged that they had finished their side of the handshake and were then closed.

Two rules met. Beyond 1,024 running handshakes, a newcomer evicted one of any address that had more than its own; with 24 machines of homes, that was nearly every newcomer. Homes behind carrier-grade NAT would do the same.
And an overloaded gateway finished about 90 handshakes a second, so 1,024 took 11 s, against a grace period of 5 s and a timeout of 10 s.

| option | outcome |
| --- | --- |
| No eviction in the grace period | One address could hold every slot for 5 s at a time |
| **Evict only from an address with four times as many; 256 handshakes per thread** | Built, and measured only together |

One restart each on the same machines, with cold gateways and full polls going on:

| | before | after |
| --- | --- | --- |
| Refused connections per gateway | About 10,000 | 570 on average, mostly because it was full |
| From the first open port until over 90% of the homes were connected | Between 65 and 165 s; not sampled more often | About 100 s |

A handshake takes 2 ms of a cold gateway, and about as much of these machines' tunnel, so their 48 cores need over 80 s. Gateways that start first fill up: afterwards they held 10,000 to 18,208 homes.
