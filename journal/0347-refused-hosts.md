# 0347: Telling a host why it is refused

**Problem.** A gateway closed a revoked host's connection without a word. The host could not tell that from a full or starting gateway, so it
reported `ok`, stored plans and blamed the quorum.

| option | verdict |
| --- | --- |
| Infer it from repeated closes | False while a cluster starts or a gateway is full, and a false verdict refuses plans |
| Ask the ledger's HTTPS API | A second channel, which homes behind standalone gateways need not reach |
| **A control frame before the close** | Chosen. An earlier release treats it as malformed and closes, as it did before |

"Not authorized" had to be split in two. A replica that lags behind an enrollment or a renewal does not know a valid key, so it sends REVOKED only
for a key in its revoked set. A standalone gateway's lookup is linearizable, so an existing host with another key suffices there.

The host keeps the verdict in memory, until a connection opens. A stored verdict could outlive a restored ledger. The cost: after a
restart, the host accepts plans until it first reaches a gateway.

A host learns of another wire version from the gateway's HELLO. A standalone gateway sent that only after its lookup, by which time it had
read the host's HELLO and closed, so it now sends the header first.
