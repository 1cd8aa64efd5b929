# 0161: What broke at 40,000 connections

All runs used the `mixed` workload, five gateways and five fleet processes on 32 cores that other builds shared, at load
averages of 30 to 170. The times are single samples, and do not separate one change's gain from the load.

| Symptom | Cause | Change | Afterwards |
| --- | --- | --- | --- |
| A fleet of 8,000 homes exhausted 20,000 descriptors | A host that left a gateway did not cancel its dial, so each timeout added a handshake | Cancel dials; back off 1-30 s after a refusal; verify handshakes off the event loop (made together) | All started and connected in 62 s |
| Every iteration took 5.8 s under the standard faults | The reply window closed on silence, and 80 stragglers per gateway leave none | The window is bounded by the quorum's time | 2.3-3.5 s |
| Gateways received two messages per home and iteration | Homes probed after 1.5 s without a poll, which lengthened the iteration | The probe waits another 0.1 ms per enrolled host | 1.7-1.8 s |
| Fetching all selections failed with "no ledger quorum", amid refused handshakes | Inferred: requests were repeated after 0.4 s, and hosts then left their busy gateway | Both wait for that queueing time | No failure in the next five runs |

I first closed the reply window when a grace period brought under a quarter of the missing answers. One run with it reached 1% in
9.8 s. The bound of twice the quorum's time landed meanwhile, and I kept that without comparing them.

The price of the queueing time is slower failover from a gateway that hangs: 11 s instead of 3 s at 40,000 hosts. A killed
gateway resets its connections, so that case is unchanged.

The coordinator several times lost the route to a root whose connection had not changed. I guessed that a gateway misses its
presence reports while it writes 10,000 polls, and scaled their expiry too. It happened once more afterwards, so the guess is
unconfirmed.

## Limits

- A gateway's event loop spends most of its time in `send`, one call per home and poll; on loopback that includes the receiver's
  TCP stack. More gateways divide this. More threads per gateway are untried.
- The heap of a gateway was 118 MB with 10,240 homes, much of it parsed certificates that the TLS sessions retained. With the
  certificate parsed from a copy, it is 54 MB with 7,954 homes.
- Keepalives every 5 s in both directions would cost a home about 4.5 MB a day. With 60 s, only the probe every 30 s remains:
  231 bytes with TCP and IP headers, or 0.67 MB a day.
- A member transfers about 3.5 KB per iteration, so the rest of its 3 MB a day lasts for about 650 iterations.
