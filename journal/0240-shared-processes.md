# 0240: One JVM for all hosts of `solve`

## Problem and result

`solve` of `mixed` at 40,000 agents should take 8 s and 110 s of CPU. **Both targets are missed.** Alternating runs on 32 shared
cores, at a load average of 25-42:

| | dace404 | after 0240-0244 |
| --- | --- | --- |
| Wall time, s | 33.5, 35.1, 29.1 | 26.1, 23.0, 23.8 |
| CPU of all processes, s | 351, 334, 329 | 170, 177, 178 |

Other features landed between the two. All further figures in 0240-0244 are single runs at a load of 50-220, unless stated.

| CPU by thread kind in the second pair, s | before | after |
| --- | --- | --- |
| Hosts: compilers | 100 | 15 |
| Hosts: class loading and plan import | 46 | 20 |
| Hosts: event loops | 80 | 57 |
| Replicas: gateway and coordinator | 25 | 21 |
| Replicas: Raft | 19 | 12 |
| Replicas: class loading and compilers | 16 | 14 |
| Launcher | 21 | 19 |
| Garbage collection of the children | 8 | 7 |

| phase, at a load of 15 | wall, s | CPU, s |
| --- | --- | --- |
| Validation and provisioning | 3 | 16 |
| Start of the JVMs, import, secret check | 5 | 54 |
| Roll call, key agreement, dry runs, round 0 | 4 | 43 |
| 58 iterations of about 140 ms | 9 | 48 |
| Backups, selections, result files | 2.7 | 14 |

## Hosts

| option | result |
| --- | --- |
| **16 hosts in one JVM** | 370 to 189 s of CPU |
| The same with 6 hosts | 150 s against about 177 s, but at a higher load, which by itself lowers the contention below |
| Hosts with several threads each | Not built. It needs a second way to divide agents, and several hosts in a JVM need none |
| No branch and inlined-call profiles in C1 | 106 and 117 s against 110 and 108 s, in runs of 5 iterations |

Hosts only talk to gateways, so every message still leaves the process over TLS. `solve` already failed when any process exited.
`cluster` and the fault tests keep one process per host.

**Wrong guess:** that a quiet machine would need less CPU than a loaded one. The import takes 9 s of CPU at a load of 120, and
17-22 s at 30. The probable cause is that 16 threads update the same profile counters until C2 has compiled the code.

## Gateways

Eight standalone gateways in a fifth child JVM take the replies off the leader's thread. At a load of 15-20, the time from
opening the run to its end fell from 13.9 to 10.5 s, the whole command from 23.7 to 21.2 s, and the CPU rose from 177 to 211 s. Of
that rise, 12 s are C2 at the replicas, which comes with this layout. They are the default from 100,000 agents on. That threshold
is an estimate.

Rendezvous hashing cannot balance 16 hosts, so a host of many agents takes its gateway by its number.

## Not built

- 32-bit masked words. They would halve a reply, but the checksums of tokens and sums are linear only modulo 2^64.
- One frame of columns per host and poll, summed from the network buffer: an estimated 2 us per reply.
- Starting the JVMs during validation: at most 3 s.
