# Stand-in hosts are the ledger's initial state

## Problem

Up to 1,000 hosts with 1,000,000 agents must start in any order, and provisioning is on the critical
path of a cold `solve`. A host needs its host and agent numbers before it can start.

## Options

| option | outcome |
| --- | --- |
| Enroll each host over HTTP | Not built. Configuration could be written only after the ledger is up, which puts the two JVM start-ups in series and needs a second distribution of files |
| Assign numbers offline; the first leader appends one command per host | Not built. A run opened meanwhile would freeze a partial roster, and a home that enrolled meanwhile would shift the numbers |
| Assign numbers offline; every replica builds the same registry before log entry 1 | Chosen. No log traffic and no intermediate state |

The price: the file must be identical at every replica, and stand-in hosts cannot be added later.
The first version stored an encoded registry snapshot. It became a JSON list of hosts, which keeps
the configuration format independent of the snapshot format.

A host's agents have consecutive numbers and are stored by column, so a roster is one range per host
and a snapshot copies one reference per host.

## Measurements

`treeplan init` for 3 replicas and 1,000 hosts, JVM start included, on 6 cores of a shared machine,
one run each:

| agents | wall time | CPU time | output |
| --- | --- | --- | --- |
| 40,000 | 3.3 s | 13.8 s | 39 MB |
| 1,000,000 | 14.6 s | 68.2 s | 414 MB |

An additional agent costs 57 microseconds of CPU. Key derivation and writing run in parallel.
A replica with 1,000,000 enrolled agents and no run had 193 MB of live heap.
