# 0247: Overload must not cost the connection

In 3 of 18 field runs with 40,000 homes on 8 cores, the selection queries after the final entry failed with "no ledger quorum".
The message comes from a host that has had no answer for 16 s, whatever the reason.

## First cause: everyone rebalanced at the final entry

My first guess was the replay of earlier rounds under the state lock. All three failures named the last round, which needs none.

All three runs became final over 600 s after their homes had started. That is when a host that is away from its preferred
gateway returns to it, unless a run is urgent. So all of those hosts closed their connections at the final entry. A gateway closed
the handshakes beyond 1,024, and a refused host backs off for up to 30 s. This is inferred from the logs' times and the code; I
did not reproduce it on the old commit.

| Change | Effect |
| --- | --- |
| A host returns after an idle time drawn from its number | 200 s of spread at 40,000 hosts (`UplinkTest`) |
| Connections beyond the handshake budget wait unread | No refused connection in a field run of 40,000 homes, in which a replica was killed |
| BoringSSL verifies certificates, and the fleet's replicas get C2 | Verification took 30 of the replicas' 109 CPU-seconds while 5,000 homes connected; now 6% |
| A gateway diverts requests from a dead replica | Saves a third of a standalone gateway's homes a timeout of 4.4 s (not measured) |
| Hosts' queries share one read barrier per 0.1 s | Back-to-back barriers kept the replicas at 1.6 cores for 100 submissions a second. Not measured by itself afterwards |

Pausing `accept` would have been simpler than the queue, but one client could then block all others.

## Second cause: probes

With those changes, a run that got only 1.7 to 3 cores still failed. In its gateways' profile, run lists took about as long as polls.
A leader that answered after 3 s counted as lost, so the gateway withdrew its hosts and then sent each the list again. Each host
probed three times in 1.5 s, and left after 5.5 s.

Now the leader's silence includes the queueing time, only pending probes are answered when it ends, probes are 2.5 s apart at
40,000 hosts, and outside a search a host waits 17.5 s before it leaves. These were made together. The same seed then passed on
3.5 cores on average, with no failed query. That is one run.

The price: at 40,000 hosts, a gateway that is cut off from the leader releases its homes after 7 s instead of 3 s, and a query
to a busy ledger can take 36 s. Sustained overload beyond that still ends in a 503.

## The submission that timed out

That run's iterations took 15 to 22 s, so its event loops were saturated. The receipt waited for the host's event loop and the
ledger with no bound of its own. It now reports `unknown` after 10 s; the plans are already on disk.
