# 2654: No fix exists for a sole voter that starts alone on a copy (K27)

**Problem.** A ledger grows from replica 0. Replica 0 later starts with copies of both its directories from before the growth, while no other replica reaches it. It serves the old state.

**Proof.** Take two executions that are equal until the copy is made.

- In A, the ledger never grows. Replica 0 stops, and starts again at time t.
- In B, the ledger grows and commits a write. At time t, replica 0 starts on the copy, and the others are stopped or cut off.

Replica 0 has the same files, arguments and clock in both. It receives the same messages: those of one client that asks for the written value, and knows nothing of the growth. It has no address to call, since the copy names no other replica.
So it acts alike in both. In A it must answer within some time, or a ledger of one replica would never survive a restart. In B that answer is stale. A longer wait than today's 2 s only moves t.

A fix must therefore give up a premise:

| premise | what it would take | verdict |
| --- | --- | --- |
| The same files | A record outside both directories | Fails for a disk image or a new machine. The file `voters` already covers a copy of the data directory alone |
| The same messages | An outside witness, or clients that send the replicas they know | A new service; a new or plain HTTP client knows none |
| It must answer in A | The operator confirms each start of a sole replica | Breaks the unattended restart that every one-replica deployment has |
| The copy names no other | Reserve addresses at `init` | They are silent in A and in B |

The saved `init` output is the same case, with A a first start. So is an old backup with an old configuration. With a current configuration, a restore is the operator's order to roll back, and is obeyed until another replica calls.

**What holds.** The first call of another replica ends it, no replica copies its log, and its writes are kept in `superseded` (2200).

**Test.** `MembershipTest.formerOnlyReplicaDoesNotServeACopyOfBothDirectoriesAlone` stays expected to fail.
