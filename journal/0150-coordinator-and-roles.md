# 0150: The ledger's leader coordinates, and homes only answer

**Problem.** Real homes accept no connections, so no roster of enrolled homes could run. Any host could also poll a member
with a scope of its own choice, or claim an epoch. Every role had timers and a failure detector of its own (six classes).

## Who drives an iteration

| option | verdict |
| --- | --- |
| Port the tree as it was: collectors poll through gateways, and gateways route between any two homes | Not built. Every gateway needs the route of every host, every role keeps its timers, and each of 15 message types needs a sender check at its recipient |
| The root's gateway drives the iteration | Not built. The gateway must fetch the token table and renew a lease, and the loss of the root discards every key and team that it has learned |
| **The ledger's leader drives it** | Chosen. It has the tokens, the registry and the clock. Only it needs routes. Hosts send no command but their backups, so an uninvited claim has no message type. Holders, collectors and the root became functions without timers |

The price is that the leader's event loop sees about 100 bytes per member and iteration, besides its share as a gateway.
The first simulation of the new code passed 299 of 300 random seeds, which I attribute to having one place for timing.

## What was changed from the starting design

- **Members verify no signature on the signal.** The gateway passes on polls only from a replica, and the coordinator takes
  orders only from the granted root's connection. A signature would protect against a modified gateway, but that can
  already substitute run keys. It would have cost one verification per home and iteration, about 3 CPU-seconds per
  iteration of a 40,000-home fleet (estimated at 70 us each). The grant is signed, and verified once per epoch.
- **The root signs no token hashes.** It never sees tokens. Its blinding sum matches exactly one token table, and the
  ledger checks that. A root's memory and uplink therefore do not grow with the roster.
- **Residuals are checked before every opening, not after a failed one.** Retrying an opened sum of joins without one
  faulty member would show the root that member's default plan. The check costs 8 bytes per member and holder.
- **Run keys are authenticated by TLS, not by the enrolled X25519 key.** The enrolled key would reach a holder through the
  same gateway, so mixing it in would triple the key agreements and protect against nobody. It now only proves a host's secret.
- **Power limits are announced per run**, because they can be edited in `host.json` and were never enrolled.

## Holder candidates

Fixed sides of hosts made independent replacement simple, but with five hosts one side has a single host. So each cohort
has one list, and any three on distinct hosts serve. Derived, for independent homes:

| candidates | cohorts with a team when 30% of the homes answer | cohorts in which an operator who disconnects homes could pick three of 1% colluding homes |
| --- | --- | --- |
| 16 | 90% | 0.05% |
| **24** | 98.8% | 0.17% |
| 32 | 99.9% | 0.4% |

Standby teams are gone: three key agreements per member instead of four, and one on each replacement.

## Topology without tables

The shuffled arrays took 16 bytes per agent at every host, which is 25 GB for a fleet of 40,000 hosts in one process. An
eight-round Feistel permutation needs none. Only the coordinator expands it.

## Old logs

A replay must repeat each entry's original outcome, refusals included, or later run numbers shift. The run commands of
format 3 therefore keep their field numbers under new names, and `Format3Replay` applies the old rules. A first version
shared `ClaimEpoch` between the formats. A replica that replayed the log then had a seed share which one that loaded the
snapshot lacked.
