# 0160: The fleet driver

Every measurement so far used stand-in hosts, which put 2,500 agents behind one connection. They cannot show what
40,000 handshakes, sockets and timers do. A process per home would need about 6 TB.

| Option | Verdict |
| --- | --- |
| A light client that speaks the protocol | Not built: it would be a second host that drifts from the real one |
| `HostProcess` per home | Not built: an event loop, a Jetty server and a timer thread for each |
| `HostRuntime` per home, on shared event loops | Chosen. It is the host process minus its HTTP server and maintenance timer |

A fleet's control API has the fault and selection routes of one large host. So `StandardFaults`, `RunMeasurement` and the
check of the exact total are unchanged. Each home still makes its own linearizable query.

A home holds two file descriptors, and the limit on this machine is 20,000. Hence five fleet processes, and five gateways:
after one of three replicas is killed, the others could not hold 20,000 homes each.

Enrollment shares one HTTP connection pool per fleet, because a JDK 17 `HttpClient` cannot be closed. 40,000 homes enroll in
60-100 s.

## Costs that only a fleet shows

- Each home bound its own `Codec`. With one per process, 8,000 homes started in 64 s instead of 101 s (one sample each, at
  load averages near 100).
- Netty puts a private key into a PKCS #12 store, whose key derivation showed in thread dumps. The client context now takes
  the JKS key manager. I did not measure this by itself.

## A root in its own process

Nobody can pick the root, and a restarted root loses its role. The scenario opens the run while one 64 MB process is the
only connected home. Collectors are drawn anew in each iteration, so they regain their role after moving to a process.

The first attempt then started the other 39,998 homes at once, at a load average of 115 on 32 cores. The coordinator lost
its route to the root and elected another. The scenario now starts them in 20 steps.
