# 0249: The cost of a separately connected home

CPU times are from async-profiler on a machine at load averages of 50 to 240, where hyperthreads and caches are shared.

## Roofline

| Per home | Least work | Measured |
| --- | --- | --- |
| Iteration | 2 TLS records, 2 `send` and 2 `recv` calls. A `send` costs about 20 us here, since loopback runs the receiver's stack in it | Gateway 80 us, all operator processes 90 us, home 120 us |
| Bytes per iteration | 384 of forecast and 768 of masked words | Poll 1,168, answer 1,033 (simulator) |
| Reconnection | 1 handshake: a key exchange, a signature and two verifications | 2.4 ms of the operator's CPU, with the key lookup |
| Enrollment | 1 log entry, 1 signature, 5 synced files | 12 ms of the operator's CPU, with its JIT and the first connections |
| Submission | 1 parse, 1 synced file, 1 query | 1.0 ms to parse, 1.2 ms to store |
| Final selection | 1 query and 1 synced file after the close; 1 message and 1 synced file after the final entry | See below |

The counts of messages and calls were already at the minimum. A gateway's time is 23% `send`, 6% encoding, and otherwise TLS
and Netty on cold cache lines.

| Tried or considered | Result |
| --- | --- |
| Timers share deadlines | The timer heap's 2-4% left the fleet's profile |
| One input array and writer per thread; a keystream that grows | 30 KB less heap per home |
| A gateway writes to a home at once instead of after the loop turn | Homes can start sooner. Not measured by itself |
| All three together | **No measurable change** of the CPU per iteration: about 230 us before at 5,000 homes, 210 us after at 40,000 |
| Encoding a cohort's poll once | Not built: at most 6% of a gateway, and it needs a cache in the codec |
| TLS session resumption | Not built: 40,000 handshakes take 97 CPU-seconds, or 12 s of 8 cores. Tickets would not survive a restart, or apply at another gateway, without a shared stored key |

A large gain would need fewer cache lines per connection than Netty with tcnative touches, or fewer polls.

## The final selection

With the 40,000 data directories on one disk, the last home had the final round 14.9 s after the final entry. With all data on
tmpfs it was 1.6 s. So the 14 s are 80,000 synced writes to one disk, which separate homes do not share. I considered appending
the final marker in place, and left it: it changes a stored format only for the benchmark's sake.

## Traffic

40,000 homes move 0.7 Gbit per iteration, so 500 Mbit/s hold only while an iteration takes 1.4 s or more. Omitting the grant
and the holders from repeated polls would save about 12%; 32-bit words about 17%. Neither is built.
