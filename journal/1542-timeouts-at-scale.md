# Healthy parties that were declared failed

Each row was seen in the leader's timeline, on a cluster with 250,000 homes or in a simulation of 40,000 under field conditions, except where it says otherwise. `CoordinationTest`, `FaultyRoleTest`, `PollStepTest`, `RoutesTest` and `RootLeaseTest` cover the changes.

| what happened | cause | change |
| --- | --- | --- |
| The root was replaced right after round 0, without a fault | With nothing uncommitted, its probe had 0.3 s, and was queued behind a run list to 12,000 homes | The lease has 0.1 ms per host of the root's gateway, and pauses while a poll is open |
| Polls closed with 7-14 of 21 gateways, move after move, once a poll took 3 s | A gateway reports its hosts behind its polls. After 2.8 s of silence it lost them all, with their roles | It keeps them for 0.6 ms per host. A poll goes on without a silent gateway after twice the median gateway's time, so a slow network drops none |
| One collector with damaged reports cost three roots, each with its uncommitted update | An accuser gives up its roles, and only the root reads its children's reports | See below |
| The gate's update waited 1.4 s for a holder, and lost its cohort | It had lost power while the root was idle and polled nobody | A holder whose host has missed its probes is replaced before its next task |
| By reading: a new leader's first move had no holders, and a sample would never have had any | Keys come with answers, and holders are drawn from all homes | It first polls the role candidates: 9% of 40,000 homes, 2% of 1,000,000 |
| By reading: every 0.2 s of silence resent all open tasks, at 1,000,000 homes 150 MB of keys | One interval for all tasks | 1 ms more per key or sealed input |

A root with a long uncommitted search, as while prices are learned on a sample, is awaited for a quarter of that time, up to 8 s. Before, 2 s of delay discarded any search. This ratio is a judgment, not measured.

## A killed leader

With 4,000 homes, the standard faults, 40 ms and 4 shared cores, the search paused for 2.6, 3.1 and 2.8 s (082f06c7). The target is 1.5 s at 40,000, where I have not measured it.
The new leader took 0.6 s to its root's first order, of which 0.2 s was the poll of the candidates, and 1.0-1.1 s for its first move. The rest is the election and the benchmark's detection.
In one of the three, the first move had only 5 of the 7 cohorts. Keys and holders that survive in the heartbeat would save the poll, but not the election or the move.

## An accusing root

| option | result |
| --- | --- |
| The same root confirms its own accusation in three iterations | Simplest. But a root that damages a random input names the same one of three holders three times in a row with a probability of 1/9, and would exclude a healthy home |
| The accused only loses its role | It is never named |
| The root stays while it accuses one agent, whose output goes to other collectors | Chosen. An exclusion still takes three distinct accusers |

A collector under accusation reports to another candidate of its own node, which passes the report on or accuses it too. In the simulation of 40,000 homes, that cost two iterations one more step of 52-58 ms, and no root.
In an update the root still loses its role, because it has then failed to open a sum that it must approve.
