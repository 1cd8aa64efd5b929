# 1524: Pace the polls

**Problem.** With 250,000 homes on separate machines, a gateway's machine sent 65,000 packets a second, through a queue of 2,000. A poll left as one burst, a quarter of it was dropped, and
375,000 TCP timeouts made it last 7-8 s instead of 3. TCP's congestion control does nothing here: each connection has one packet in flight. Loopback has no such queue, so no earlier benchmark showed it.

| option | outcome |
| --- | --- |
| A fixed window of unanswered polls | Not built. That queue allows about 280 per gateway, while 100,000 homes with a round trip of 100 ms need 13,000. Slow homes would also hold it |
| A configured rate | Not built: few operators know their packet rate, and gateways share machines |
| **A rate that follows TCP's retransmissions** | Built. One in 16 messages reads its socket's counter, and again after 400 ms. Above 10% of 96 samples the rate falls by 15%, and if that repeats, below what got through. Below 5% it rises by a fifth |

The rate starts above what the cores can send, so a network that keeps up costs only the samples: 1% of the CPU. Peers that acknowledge nothing are not counted, because an outage of homes is no congestion.
Role requests and single replies are not paced.

## Measurement

The benchmark of 1520 with 10,000 homes, behind a router in its own network namespace: `tc qdisc add dev r1 root tbf rate 144mbit burst 30k limit 300k mpu 1500`.
That is 12,000 packets a second. A poll is two packets, itself and the acknowledgement of its answer, so the floor is 1.67 s. One process each, on a shared machine.

| | successive polls, s | dropped packets |
| --- | --- | --- |
| Unpaced | 3.1, 2.6, 4.4, 4.5, then ten at the timeout of 8.0-8.2 | 439,306 |
| Paced, first rule | 3.0, 2.8, then fourteen of 1.7-2.5 | 77,678, the handshakes' included |
| Paced | 3.2, 2.5, then fourteen of 1.9-3.1 | 100,548 |

I expected the unpaced polls to stay at 3 s. They got worse, probably because the relay repeats unanswered polls into sockets that are backing off.

A relay now repeats at most 2,500 polls a second.

The first rule cut the rate by the loss at once, and raised it by a tenth. With 1,000,000 homes it fell to 3,600 a second at some gateways although almost nothing was dropped: stalls of the virtual
machines caused retransmissions. In the model of `RateControllerTest`, with one stall per poll, it uses 52% of the capacity and the present rule 95%. Behind a real bottleneck the present rule is 8% slower.

## Consequences

- A poll starts only when the earlier paced messages have left, its window stays open while it is sent, and a member's latency counts from its own poll's departure. Otherwise the last members would always be slow.
- Links that lose over 10% at any rate drive the rate to its minimum of 2,000 a second.
- Without epoll there are no samples, and so no limit.
