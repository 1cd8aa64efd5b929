# 0162: Trust in standalone gateways

A standalone gateway has no copy of the registry, but it vouches to the replicas for the host number of each message.

## Checking a host's key

| Option | Why not |
| --- | --- |
| The hosts' old directory: a 60 s cache, and admission on the certificate alone without a ledger | A revoked home would keep full access to the ledger for a minute |
| Send gateways the revoked keys | After a restore from backup, a host number can belong to two certificates, neither revoked |
| Mirror the registry | A second replication protocol |

Chosen: one linearizable query per batch of new connections, and no cache. The run list carries the number of revoked keys;
when it changes, or after a time without a leader, the gateway checks all its connections again. That is one `HostRecord` per
connected host and revocation. Between a revocation and that check, a revoked host's messages still pass, which at a replica
they do not.

The same counter replaced the replicas' SHA-256 and registry lock on every read and write.

## The list of gateways

An idle host gets a run list every 30 s, so 20 addresses in it would cost about 1.7 MB a day. It carries a hash, and the host
fetches the list when that differs. Hosts store the list; otherwise every restart would go through the replicas first.

With `host % gatewayCount`, adding a fourth gateway would move three quarters of the homes. Rendezvous hashing moves one
quarter, but spreads four stand-in hosts badly over three replicas. So it decides only whether a host prefers a standalone
gateway, and the remainder picks among the replicas.

## Identity

`Certificates.REPLICAS` accepted every negative peer number, which would have let a gateway into Raft. It now ends at -1,000.

Open: a host learns of a removal through its gateway. A thief with a gateway's key and address can keep the hosts that are
connected there. A periodic check at a replica would bound that.
