# 0049: All homes fetch their selection

The target is 5 s for 40,000 homes, and it is missed narrowly. Times are for 16 hosts and 512 new TLS connections, with the client and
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

## First decision

The binary search stays: the linear scan was up to 8% of the HTTP threads' time, and it grows with the agents per host. The Netty
client and the cipher preference were reverted, because their gain was not measurable. C1 alone doubles the time to 1%.

## Without the servlet layer

A later profile split the CPU time into 124 s for the hosts (40% of it in the compilers), 55 s for a cold client and 26 s for the
replicas. Each series alternates its versions on an otherwise idle 32-core machine, with
`benchmark --scenarios fetch --runs 1 --seed 2027`. During the first sample of series 1, other tenants took much of the CPU time.

| Series | Version | Seconds | Kept |
| --- | --- | --- | --- |
| 1 | Before (555d794) | 29.5, 6.8, 6.1, 6.3 | |
| 1 | A client on plain TLS sockets (c7fe2ef) | 22.5, 6.9, 6.3, 5.3 | Yes: no measurable gain, but half the client's CPU time, and no retry hides a 503 |
| 1 | That client and `DirectRoute` (8823d15) | 5.8, 5.4, 5.1, 5.3 | Yes |
| 1 | The same, with 10 ms between read barriers | 6.7, 5.6, 5.4, 5.6 | No |
| 2 | `DirectRoute` (6e62457) | 4.9, 5.4, 5.1 | |
| 2 | Plan sets compared by identity first | 5.6, 4.9, 5.0 | No |
| 2 | 4 HTTP threads instead of 16 | 5.2, 5.3, 4.7 | No |
| 2 | Conscrypt for the server's TLS | 4.5, 5.0, 5.2 | No |

Not tried: warming the route up while homes join, or answering on the selector thread. The benchmark reuses connections, so
40,000 separate TLS handshakes would take longer.
