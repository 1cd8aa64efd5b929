# 0390: One gateway shard per core

**Problem.** A gateway serves all its homes on one thread, and the leader's also coordinates.

## Profile

10,000 connected homes of `mixed` on a shared machine, with one standalone gateway beside the replicas. Its event loop took 9.0 s
of CPU in 45 s of a run.

| part of the event loop | share |
| --- | --- |
| `send`, which on loopback includes the receiver's TCP stack | 33% |
| TLS, both directions | 18% |
| Encoding and decoding | 10% |
| `recv` and `epoll_wait` | 10% |

G1 took another 3.4 s under `jvm/gateway.options`, 2.1 s of it in concurrent marking. Other collector options were not tried.

**Roofline.** 40,000 homes at 80 us (0249) are 0.2 s of 16 cores. Six round trips of 30-60 ms, each as slow as its slowest role, add
about 0.36 s. So threads alone cannot reach 0.4 s: at least three round trips must go as well.

## Design

| option | outcome |
| --- | --- |
| One thread merges the relays' replies | Not built: serial work per home remains |
| A connection stays on the loop that accepted it | Not built: replicas share that port, and a home that reconnects would leave its offset at another relay |
| Each loop is a shard that dials the replicas, which address it as a gateway. An acceptor thread moves each connection to its owner after the handshake | Built |

**Status.** Not merged, and its gain is not measured. The last version passed the 12 integration tests that were run on it.

Three mistakes cost most of the time, because they showed only as timeouts: a replica delivered a shard's messages under the peer
number of its process, a host took the shard that answered for another peer than the one it had dialed, and a shard delivered
the messages for its own replica to itself.

## Round trips

None of these was built.

| option | obstacle |
| --- | --- |
| The check travels with the forwarding of masks | Pools must be formed before their mover counts are known |
| Each holder seals to the collector, under pads that cancel within a pool | One missing holder voids the whole pool |
| The root opens the pools if there are at most as many as it has children | Saves one round trip, but changes who can read a pad, which needs a new privacy audit |
