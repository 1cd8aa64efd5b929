# 0049: All homes fetch their selection

The target is 5 s for 40,000 homes, and it is missed. Times are for 16 hosts and 512 new TLS connections, with the client and
3 replicas on the same otherwise idle 32-core machine.

| Version | Seconds |
| --- | --- |
| The JDK's HTTP client (e40a2f1) | 7.3, 6.9, 6.2 |
| A Netty client with BoringSSL, binary search for the agent, and the SHA-256 cipher suite (bac61b7) | 6.9, 5.8, 7.7 |
| The same with C1 alone in the hosts, alternating with the previous row | 6.3, 5.7, 4.7 |

## The hosts' CPU is the limit

A host answers only 2,500 requests, too few for C2 to compile Jetty, Javalin, Jackson and the JDK's TLS. On 24 cores of a shared
machine, hosts and replicas used 106-109 s of CPU for the fetch, 2.7 ms per request. A second fetch on the same JVMs used 57-61 s and
took 4.3-5.5 s. A profile of the hosts showed 38 s in HTTP threads and 26 s in the compilers, with no dominant method.

## Wrong guesses

The last three are single samples on those 24 cores, where the unchanged fetch took 7.3 s under a profiler.

| Guess | Test | Result |
| --- | --- | --- |
| The client | Netty with four threads | Its threads used 1.5 s instead of 2.3 s per 10,000 requests; no gain in wall time |
| Final-plan backups delay the read barriers | Start 7 s after the final round | 7.5 s |
| Too few requests share a read barrier | 1,536 connections | 7.8 s |
| HTTP threads starve the compilers | 3 threads instead of 16 | 12.2 s and 120 s of CPU, under more background load |

## Decision

The binary search stays: the linear scan was up to 8% of the HTTP threads' time, and it grows with the agents per host. The Netty
client and the cipher preference were reverted, because their gain was not measurable. C1 alone doubles the time to 1%.

Not tried: serving this one route from a Jetty handler without the servlet layer, or warming it up while homes join. The
benchmark reuses connections, so 40,000 separate TLS handshakes would take longer.
