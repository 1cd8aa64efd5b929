# 0026: Peer identity and revocation

## Problem

A home may boot with a clock that is 335 days behind, has no stable name or address, and may be
stolen. A host must never pass as a replica. The options below were reasoned about, not measured.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Identity | The peer number in the subject; its sign separates replicas from hosts | Host names: homes have none, and all local processes are `localhost` |
| Validity | 1970 to 9999 | Backdating by a year fails for a device that boots in 1970. A verifier that ignores dates does not help curl or Python on that device |
| Revocation | The registry's key fingerprint, checked at the handshake and at each keepalive | Serial numbers, the first design: the registry already identifies a host by its key |
| Messages before the check ends | None: each side sends HELLO only after its check | Admitting at once lets a revoked host inject messages. Buffering needs another bounded queue |
| Ledger unreachable | Keep cached answers; admit unknown hosts on the certificate | Refusing them turns a ledger election into a failure of the tree |

## Costs

- HELLO delays the first message of a connection by one round trip, plus a ledger query on a miss.
- Replica certificates cannot be revoked.
- Every certificate names loopback, so a generic HTTPS client on the same machine cannot tell a
  host from a replica. Treeplan's own clients check the peer number.

curl and Python with `VERIFY_X509_STRICT` both verified a running host's HTTPS port.
