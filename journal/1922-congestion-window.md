# 1922: A congestion window instead of a rate

**Problem.** In a cold run of [1,000,000 homes](1921-million-homes-again.md), awaited polls took their full 8 s without any fault, one sweep took 29 s, and the run needed 44 polls per home.
The gateways' JVMs used an eighth of a core each. Their machines had dropped 7-21% of the packets that they were to send, and the slowest 1% of the connections had a retransmission timeout of 4-9 s.

The [rate controller](1524-pacing.md) stood at 8,000 to 100,000 messages a second, against a capacity of about 6,000. It looked at a sample once, after 400 ms, and ignored one that was still unacknowledged, as an offline home.
Once TCP's timeouts had passed 400 ms, that was every lost sample. So it saw no loss, and sent faster. Its test had a model without timeouts.

| option | outcome |
| --- | --- |
| Count those samples as lost | Not tried. A rate goes on sending while the machine's tunnel is descheduled, and its queue holds 40 ms |
| A window of unanswered polls | Rejected in 1524, because slow homes would hold it. Run lists also have no answer |
| **A window that the newest acknowledged sample advances** | The shared queues are first in, first out, so everything before that sample has left them. The fastest homes are the clock, and slow or offline ones hold nothing |
| That window, sized by loss alone | Tried on the cluster. While handshakes kept the cores busy nothing was lost, and windows grew to 22,000. Machines then dropped up to 23% again |
| **Sized by loss and by queueing delay** | Built. With a minimum of 256, gateways that had been short of CPU polled in 4.8 s instead of 3.0; it is now 384 |

## Gains

One cold run each, on different machines and seeds. The search also changed between them, so the polls and times of the whole run are not this change's alone.

| 1,000,000 homes | rate, 60e5d7e7 | window, 3718ec07 |
| --- | --- | --- |
| Packets dropped by a gateway's machine | 7-21% | 0.1-0.7% |
| Median retransmission timeout | 340-650 ms | 230 ms |
| A sampled poll of 86,000 homes: median gateway; last | 0.37-0.49 s; 0.8-2.1 s | 0.29-0.42 s; 0.4-0.8 s |
| The first full move | 29 s | 7.1 s |
| Round 0 | 31.6 s | 24 s |

Loopback drops nothing, so there the window can only cost. 40,000 homes, warm, alternating on 32 quiet cores, 692ea572 against 9c5ca90e:

| | rate | window |
| --- | --- | --- |
| Round 0, s | 3.59, 3.18, 3.28 | 3.54, 3.40, 3.41 |
| The operator's CPU, s; the first pair had 11 polls, the others 6 | 51.7, 35.7, 35.5 | 52.5, 36.6, 34.6 |

## Limits

- A burst begins with a whole window at once. Behind a queue that is much shorter than a round trip, that loses packets and keeps the window small: in the test's model, 19,000 messages a second of 40,000 with a queue of 10 ms.
- The first poll after a large outage takes the offline homes for loss. Later ones skip their connections.
- It has not run against real homes' links.
