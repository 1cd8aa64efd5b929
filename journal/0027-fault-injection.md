# 0027: Fault injection and the host's random source

## Faults

Signals stop a whole process, but the standard faults need single agents to be slow or offline.
`tc netem` needs root and affects all loopback traffic. Faults are therefore injected inside the
process, through HTTP routes that exist only with `--enable-fault-injection`: with them, an API
token can take agents offline.

- The changing 1% of slow agents is a pure function of seed, agent and time. It needs no timer and
  no state per agent. Each agent has its own phase, so the set changes gradually.
- A pause was first designed without an end time. An event's delay is decided once, when it is
  dispatched, so an open-ended pause needs polling and an unbounded queue. It has a duration instead.
- Link faults act on whole batches above TLS, keepalives included. Dropping bytes below TLS would
  corrupt the stream and close the connection, which is not a silent failure.
- At first, GO_AWAY closed a connection while its delayed frames were still waiting, so a delay also
  lost messages. The test of simultaneous dials failed in 16 of 60 runs on two cores. With the close
  delayed as well, it failed in none of 60.

## Random source

Every reply draws a nonce. `SecureRandom.nextLong` took 283-302 ns after warm-up (Java 25, four
passes of a million calls), 3% of an agent's budget per iteration. A buffered AES-CTR keystream,
rekeyed from `SecureRandom` every 16 KB, took 45-63 ns in the same runs.
