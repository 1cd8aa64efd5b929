# 0006: CPU per agent and iteration

## Problem and result

The target is 10 us per agent and iteration, over all processes, for 40,000 agents on 16 hosts. The
[roofline](../docs/performance.md#roofline) is 4.8 us. **The target is missed by a factor of two.**

`testkit/treeplan benchmark --scenarios runs` on an otherwise idle 32-core virtual machine. The versions of one series
alternated; the two series ran on different machines, and other work landed between them. All runs are listed. THP is
`-XX:+UseTransparentHugePages`.

| series | version | first run, us | first time to 1%, s | warm, us |
| --- | --- | --- | --- | --- |
| 1 | 3268fbd, which has change 1 | 47.9, 45.3, 58.2 | 1.19, 0.97, 1.06 | 24.7, 24.4, 24.7 |
| 1 | changes 2-6, THP | 35.0, 33.5, 33.3 | 0.55, 0.59, 0.84 | 20.4, 19.6, 20.8 |
| 2 | changes 2-6 (ee7699a) | 39.2, 36.8 | 0.83, 0.81 | 22.9, 23.3, 22.2, 22.7 |
| 2 | the same, THP | 40.0, 32.9 | 0.91, 0.88 | 24.8, 22.3, 22.3, 20.6 |
| 2 | changes 2-9, THP | 35.9, 33.0 | 0.72, 0.74 | 21.8, 19.6, 20.8, 22.1 |
| 2 | the same, deferred flush | 36.1, 31.4 | 0.85, 0.74 | 23.3, 23.5, 20.8, 23.0 |

The second row also closes early iterations on a fraction of the replies, which shortens the time to 1%. The shipped
configuration, changes 2-9 without THP, was not timed separately. The tag `baseline` measured 19.6-21.3 us warm and
27-38 us in a first run, with an older search and not side by side.

## Profile

A warm run on 16 hosts after change 6, with async-profiler on 8 loaded cores, in us:

| part | us | part | us |
| --- | --- | --- | --- |
| Sockets, TLS, queues, epoll | 6.5 | Collectors, holders, root | 1.2 |
| Masks, half of it key schedules | 2.9 | Plan scoring | 1.0 |
| Codec | 2.6 | Rest of the member | 0.9 |
| JIT compilers at hosts | 2.3 | Relays | 0.7 |
| Replicas | 1.5 | Netty's leak detector | 0.4 |
| Dispatch | 1.2 | GC | 0.1 |

Transport and codec cost about three times as much here as in a microbenchmark. The probable cause is cache misses, at
0.2 us each; no hardware counters were read.

## Changes

Unless stated, figures are from single runs or profiles of 10,000 agents on 4 hosts on a loaded machine, where the same
build varies by 10-20%. Replica costs per agent are four times higher there than at 40,000 agents.

| | change | its own gain, us |
| --- | --- | --- |
| 1 | Rekey one AES cipher per thread instead of keeping one per key | Microbenchmark: 1.34 to 0.47 per mask, and 7 KB of heap per agent. A loss on Java 17: 1.33 to 1.95 |
| 2 | Encode envelope, poll and reply without reflection | Codec 3.9 to 2.4 |
| 3 | Arrays for agents and teams; local costs and a prefetch in `PlanChooser` | Scoring 2.0 to 1.1; lookups about 0.5. The team keys were multiples of 64, which collide in a `HashMap` |
| 4 | Lower inlining limits at local hosts | C2 in a first run: 18.5-27.1 to 10.1-11.0 (series 1) |
| 5 | Only C1 at local replicas | Their C2 time, 0.5-1.2, disappears (series 1) |
| 6 | SipHash for token pads instead of a cipher per member; no plan comparison without a move | Pads 0.56 to about 0.15; comparison 0.3 |
| 7 | Decode from an array, without `ByteBuffer` views | Microbenchmark per message: 0.82, 0.43, 0.99 to 0.59, 0.47, 0.59; cold 3.2-3.8 to 2.2-3.1 |
| 8 | Netty's leak detection off, which revises [0025](0025-transport.md) | 0.38 in the profile |
| 9 | One grace timer per relay instead of one per reply | Not measured alone; timers were about 0.1 |

Changes 7-9 together take the warm event loops from 17.0-18.1 to 16.3-17.0 us (series 2).

## Rejected

| attempt | result |
| --- | --- |
| Record codec composed from method handles | 1.18 to 1.28 us per message on Java 25 (1.03 to 0.63 on 17), and slower cold |
| ChaCha20 masks, which need no key schedule | 0.56 us against 0.51-0.61 for rekeyed AES |
| A cipher per key at holders only, read in order | 0.31 us per mask against 0.5-0.9, for an estimated 1.6 KB of heap per agent |
| Defer the flush by up to 4 ms while input arrives | No gain in series 2, and the same number of `writev` calls |
| THP | Within the noise in series 2. An earlier 31 to 28 us was one run |
| An 8 MB young generation, to stay in the cache | GC 0.2 to 7.0 us, and no faster event loop |
| `PerMethodTrapLimit=0`, against recompilation | Event loop 16.7 to 20.8 us, and no less C2 time |
| Tripled C2 thresholds, deeper allocation prefetch, compact object headers, `FreqInlineSize=40` | Each within the noise |

**Wrong guess:** that the load on the development machine inflated the profile. The idle machine's event loops took the
same 17 us.

## Not tried

- 32-bit masked words would halve replies and keystreams. A slot may hold 10^9 W, so sums would overflow unless runs
  declare a lower limit.
- 16-bit prices would save a seventh of the bytes, but change the search.
- More rehearsals would move compilation out of the measured interval without saving it, and lengthen `solve`.
