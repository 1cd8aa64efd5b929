# 1520: Shard the connections, not the protocol

**Problem.** A process had one event loop. A gateway used one core, and the leader's loop served its homes and its gateways between the steps
that it coordinated.

## Profile

The *gateway benchmark* of 1520-1524 is the real gateway code and `Uplink` with 15,000 TLS connections on loopback, host numbers spread over 1,000,000,
and 8 members per cohort, as with 64 gateways. Its homes answer without computing. It is not in the repository; `fleet benchmark` measures the same code with real homes. Its figures are from a shared machine with a load average of 40-60.

| share of a gateway's CPU per poll | |
| --- | --- |
| System calls, TLS, Netty and codecs | 71% |
| Garbage collection | 18% |
| The relay: rows, checksums and sums | 10% |

## Options

| option | outcome |
| --- | --- |
| Each loop is a gateway of its own (0390) | Not merged. It multiplies the partial sums that the leader reads, and its peer numbers caused three bugs |
| A relay per loop, merged inside the process | Not built: the quorum of a poll, late replies and presence would each need a merge |
| **Only I/O and codecs on one loop per core; one relay loop** | Built. No message and no state machine changes, so the simulator still runs the product's code. The relay's 3-4 us limit a gateway to about 8 cores |

The owner of a connection is known only after the handshake. Handshakes therefore run on threads of their own, and the channel then moves to the loop of its peer.

A timer used to run after the input that had arrived, so a pause was not taken for silence. To keep that, a due timer passes a barrier through all shards.

## Gains

The shards alone, 31ca4c7b against its parent: `fleet benchmark` with 24,000 homes on the three replicas, a round trip of 40 ms, all data on tmpfs and 12 iterations, on 32 quiet cores.

| three alternating runs, warm | before | after |
| --- | --- | --- |
| From round 0 to a 1% gap, s | 11.7, 10.5, 10.1 | 7.4, 7.5, 7.1 |
| From the opening to round 0, s | 9.5, 8.4, 8.0 | 8.0, 8.0, 7.5 |
| Polls per home | 17.0 | 17.7, 18.8, 18.7 |

A poll of all 15,000 homes of the gateway benchmark on two cores, three alternating runs. The new side includes 1522 and 1524; the shards alone took 470 ms in one run.

| | before | after |
| --- | --- | --- |
| Time per poll, ms | 708, 743, 758 | 429, 323, 384 |

The same class serves the gateways at a replica. A leader exchanged the messages of one poll of 1,000,000 homes with 64 gateways, 234 MB, without any coordination:

| three alternating runs, 12 cores | one loop | 4 shards |
| --- | --- | --- |
| Time per poll, ms | 520, 523, 545 | 238, 237, 259 |
| CPU of the coordination thread, ms | 517, 515, 537 | 2, 2, 3 |

Half of those bytes are the 125,000 partial sums of 8 members each. Ten large gateways would save them.

## Mistakes

- I added a listener to the registration after starting it. Under load the channel closed in between, and its pipeline was gone.
- I expected a separate relay thread to hurt on one core. It cost 33-35 us per poll there, against 31-34 on two, so there is no special case.
