# 0250: Resident memory of homes and gateways

The targets are 90 MB for a home and 40 KB per home at a gateway. All figures are single samples on Java 25.

| An idle home | MiB |
| --- | --- |
| `-Xmx64m` on one processor | 167 |
| C1 only, a heap that starts at 8 MB, small Netty chunks, low free ratios, later compilation | 123 |
| And one malloc arena, or native trimming (chosen) | 120 |
| And compact headers without class sharing | 118 |
| And an application class archive | 128, of which 57 are mapped files |
| The interpreter only | 114 |

A root and its collectors then peaked at 128 MB in a run of 5,000 homes, against 180 MB before in one of 40,000.

90 MB is out of reach of options. The JVM and its shared classes take 30 MB, the metadata of 8,000 classes 43 MB and the live heap
21 MB, which includes the jars' directories and manifests. Jetty and Jackson are the largest libraries. The target needs a host
without them, or ahead-of-time compilation.

The launcher applies the options only if `host.json` has one agent, because a stand-in needs C2 and a large heap.

| A gateway with about 8,000 homes | MB |
| --- | --- |
| `-Xmx512m` | 460 |
| The serial collector with low free ratios, under a profiler | 350, growing to 540 with 9,500 homes |
| G1 with a young generation of 24 MB and low free ratios (chosen) | 241-308 during a run; 309-327 after all homes reconnected |

I expected the serial collector to be smallest. On Java 25 it grew the old generation to 230 MB without one collection. That is
also why a home has `-Xmx64m` and a full collection with its maintenance.
