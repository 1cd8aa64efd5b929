# 1322: How homes, gateways and clients follow the replicas

**Problem.** After all three replicas had moved, a model tester's 151 homes depended on one gateway, and `enroll renew` failed.

| question | options | choice |
| --- | --- | --- |
| How hosts and gateways learn | A new query; or the list of gateways, whose hash every run list has | That list. A gateway now sends the run list to idle hosts when the hash changes, because three replacements can take less than their 30 s between probes |
| A host that knows only removed replicas | Refuse its requests; or divert them | The gateway diverts them. Otherwise the host could not fetch the new list |
| How the CLI learns | A request per command; or a response header | The header, only on success: a lagging replica responds 503 and has an old list |
| Where to store | Rewrite `host.json`; the data directory; or both directories | Both, in a file of its own. `host.json` has the secret and may be read-only, and a home that loses its data would fall back to dead addresses |
| Stored against configured addresses | Dial both; or prefer one | The stored list names the configured one that it replaces, and is ignored after an edit. Dialing both would add a timeout per dead address to each failover |

The lists have no version. Of two copies, the one with the highest replica number wins, since numbers are never reused. A wrong choice is
corrected at the next contact.
