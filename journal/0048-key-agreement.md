# 0048: Key agreement before round 0

Joining 40,000 agents took 7.1 s. An agent has two holders in each of two teams, and both ends compute the agreement, so a
host with 2,500 agents computes 20,000. In a profile they were 1.4 s of the event loop's first 3.1 s of CPU.

## X25519 in BoringSSL

| Implementation, in a new JVM on a loaded machine | Initialization | Thread CPU of 20,000 agreements |
| --- | --- | --- |
| Bouncy Castle | 12 ms | 2.46, 3.26, 3.01 s |
| Conscrypt 2.9.0 | 132-153 ms | 1.21, 1.07, 1.00 s |

Hosts use Conscrypt where its native library loads, and Bouncy Castle elsewhere, such as on 32-bit ARM. A test compares their
secrets. The function is injected from `node`, because loading a library is I/O, which `protocol` does not perform.

## Both teams at once

The root polled the standby teams only after the active teams had their keys. Each of the two phases waited for the host with
the most holders, and then for the next poll. In the standby phase, the last holders finished 0.7-1.2 s after the last member.
The root now polls the standby teams once at the start, so every host has all of its work queued.

On an idle 32-core machine, the two changes together reduced the time from the end of the first poll until all keys exist from
4.6-5.2 s to 1.9-2.4 s, and the polls from 16-18 to 7-8. We did not time the second change alone.

We feared that fewer polls would leave the hot path uncompiled at round 0. The first rehearsals are slower, at about 130 ms
instead of 100 ms, but the time to 1% stayed within its earlier range ([0047](0047-cold-solve.md)).

## What remains

The agreements are about 1 s of the 4.4 s. The first poll takes another 1.1 s, and the join iteration 0.4 s.
