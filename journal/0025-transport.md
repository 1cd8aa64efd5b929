# 0025: The transport

## Problem

An iteration costs about two messages per agent, and the whole system has 10 us of CPU per agent
per iteration. One system call and one TLS record per message would use all of it.

## Method

`TransportBenchmark 4 1250 <iterations>`: four transports in one JVM exchange 650-byte messages
all-to-all on loopback. That is 312 messages per link per iteration, as with 16 hosts and 40,000
agents. The figure is event loop CPU time per message, for encoding, sending, receiving and
decoding together. A quarter of the messages go to the sender itself and skip TLS; with 16 hosts
only a sixteenth do, so expect up to 25% more. The payload is one byte array, so real messages
cost more to encode. Java 25 unless stated, on a shared 32-core AMD EPYC at a load average of
20-30. Variants ran alternately, three times each; all runs are listed.

Roofline: `openssl speed` gives 2.8 GB/s for AES-128-GCM, or 0.46 us to encrypt and decrypt one
message, which is 0.35 us at this share of remote messages, before any kernel copy.

## Results

First series, with Netty's default adaptive allocator. Each row changes one thing.

| Variant | Warm, us | First 15 iterations, us |
| --- | --- | --- |
| epoll, BoringSSL, coalescing | 1.09, 1.17, 1.21 | 7.6, 8.6, 9.5 |
| NIO | 1.09, 1.17, 1.28 | 7.8, 9.8, 11.1 |
| JDK TLS | 1.44, 1.51, 1.68 | 12.1, 14.0, 14.9 |
| Leak detection off | 1.05, 1.11, 1.12 | 7.0, 8.8, 10.0 |
| Pooled allocator | 0.88, 0.89, 0.98 | 7.0, 7.7, 10.7 |

Second series, with the pooled allocator.

| Variant | Warm, us | First 15 iterations, us |
| --- | --- | --- |
| epoll, BoringSSL, coalescing (chosen) | 0.65, 0.81, 0.83 | 8.1, 8.4, 12.3 |
| Flush per message | 5.68, 6.83, 6.90 | 18.1, 18.5, 22.4 |
| NIO | 0.69, 0.71, 0.94 | 6.8, 8.9, 9.0 |
| JDK TLS | 0.72, 0.81, 1.10 | 8.6, 10.4, 15.0 |
| Java 17 | 0.59, 0.70, 0.75 | 5.8, 8.3, 9.5 |
| Java 17, JDK TLS | 0.81, 0.99, 1.42 | 14.8, 15.8, 19.1 |

- Coalescing per peer gains a factor of 8. The result is about twice the cipher's cost alone.
- The pooled allocator gains 24%. Leak detection is within the noise here; [0006](0006-cpu-per-agent.md)
  later turned it off.
- Wrong guess: epoll saves no CPU. It stays for its timers: a 100 us timer fires after a median of
  183 us, against 1,096 us with NIO (2,000 timers, one run each).
- Wrong guess: once warm on Java 25 with the pooled allocator, the JDK's TLS equals BoringSSL.
  BoringSSL stays because it halves the CPU of the first handshakes, and gains 19-47% cold and 30%
  on Java 17.
- Cold code costs ten times as much as warm code. A run needs only about 15 iterations, so the
  warm-up during joining matters more than any further work on the warm path.

One copy remains on each send, from the codec's array into the batch. Received messages are decoded
in place unless they span two buffers. Messages to self are encoded too, so agents on one host
share no mutable arrays.

## Idle connections

One listener with `-Xmx64m`, one run:

| Connections | Heap after GC | Resident | Event loop CPU |
| --- | --- | --- | --- |
| 0 | 13 MB | 125 MB | 0 |
| 150 | 15 MB | 156 MB | 0.8 s |
| 1,000 | 23 MB | 169 MB | 3.1 s |
| 3,000 | 40 MB | 226 MB | 6.7 s |

A further connection costs 8.5 KB of heap, 28 KB of resident memory and a 1.8 ms handshake.
Handshakes run on the event loop. By extrapolation, a replica that 40,000 single-home hosts redial
at once needs over a minute of CPU; this was not run. Handshakes on other threads are the next step.

## Queues

A fixed bound per peer is either too small for a 32 MB message or lets a few paused peers exhaust
the memory. A queue may therefore grow to half of the budget that is still free. Output waits in
this queue and not in Netty's, so stale batches can be dropped.
