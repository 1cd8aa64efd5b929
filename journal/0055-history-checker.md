# An independent check of the guarantees

## Problem

The product's own tests verify sums with the product's own parsers and cost code, after the faults are over. They cannot
see a round that was visible for a moment and then replaced.

## Design

- A general linearizability search was not needed. A run is a register whose version only grows, so one pass over the
  reads, with a heap by return time, decides it.
- A host's answer is reduced on receipt to a sum and a hash, and plans are held as hashes. 844 calls took 516 KB.
- A history without all selections of a final round fails, so an unreachable cluster cannot pass.
- The product's fault routes cover only its own transport. The driver puts a TCP proxy on each Raft link.
- At 3,000 agents a search ends in 2.5 s, before a killed JVM is back. A 25 ms link delay keeps faults inside the run.

## Can it fail?

Besides synthetic histories, I patched defects into a scratch copy of the product and ran one scenario on each, with
1,000 agents.

| defect | scenario | result |
| --- | --- | --- |
| One batch added twice | `KILL_LEADER` | 1,581 `EXACT_TOTAL` |
| Reads skip the barrier | `ISOLATE_LEADER` | 10 `LINEARIZABILITY` |
| No cost check | `KILL_LEADER` | 67 `MONOTONIC_COST` |
| A rolled-back replica votes at once, as after a skipped fsync | `OLD_REPLICA` | Passed at first. Then 38 `IMMUTABILITY`, 93 `EXACT_TOTAL`, 34 `LINEARIZABILITY` |
| No epoch, base or checksum fence | `PAUSE_ROOT` | Not detected |

The rollback passed at first with a fixed 10 s between the restart and the leader's return, at a load average near 100.
With that window starting only when both replicas serve HTTP, it failed.

The missing fence left no wrong total in two runs, the second also without the cost check. I did not establish why;
probably the resumed root opened no batch and resigned. So this scenario is weak evidence for the fence.
`LedgerStateTest` tests the fence, and `HistoryCheckerTest` a forked round.

## Findings

No history of the unmodified product violated a safety property. Three other defects appeared:

- A root that could send but not receive kept its lease for 17 s while optimizing and 21 s while joining. I expected it
  to block a joining run until the cutoff, which did not happen. Replicas now answer every heartbeat, and the root
  resigns after 60 unanswered ones. It counts heartbeats instead of time, so that its own pause does not trigger this.
- A replica that stopped on a full disk answered its pending requests with status 500, which clients do not retry. One
  `FULL_DISKS` history had four such responses. The server now closes its connections first.
- Late joiners were not admitted: see [0056](0056-late-joins.md).

Three failures were not the product's: paused processes were terminated in the second in which the shell that had
started the driver in the background exited. Run the driver in the foreground or under `setsid`.
