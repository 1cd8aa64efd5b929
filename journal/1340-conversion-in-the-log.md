# 1340: The ledger converts inside its log

**Problem.** Format 7 deletes anchors, batches and guards, but replicas hold logs of formats 3 to 6 whose replay depends on those rules: a command that was refused
then must be refused again, or later runs get other numbers. Replicas stop at different indexes, and a restore starts from such a log too.

| option | why not, or result |
| --- | --- |
| Keep the old rules behind version switches | That was the state before: `usesFormat6()` switched unrelated rules in the live path |
| Convert each data directory offline | The replicas' logs differ in their uncommitted tails. They would first have to run the old recovery, agree on an index, and stop again |
| Keep the old state beside the new one, and route queries by run | Every route, the retention and the erasure of homes would have two implementations |
| **Convert at the first entry of format 7** | Chosen. Raft already agrees on that index and its time stamp. Recovery, repair, snapshots and restores need no change |

`MigratingStateMachine` gives older entries and snapshots to a frozen copy of the old state machine. A read appends an empty entry if the state is still frozen. A snapshot is requested next. Raft skips it
if the log is under a thousandth of the last one; until the next snapshot, a restart then repeats the same conversion. The copy was cut by reachability from the conversion; only the root's checkpoint and the load guard were removed by hand, because no refusal depends on them.
It uses the live cost functions, since a plug-in implements their interface.

**Cases that the first design missed.**

- A restore appends `MarkRestored` in format 7. The conversion would first have made the backup's open run final, although it may have continued. The conversion now looks at the command that triggers it.
- A leader of the old release can append after that entry. It stops before it confirms anything, so those entries are refused instead of stopping every replica.
- A run without a round needs no new key: it has no token, and it keeps its epoch. It has a complete history unless a batch of its date was released.
- Stand-ins on a converted date were never novel, so a repeated run left 8 of 24 out. They now begin a new history, as with `--fresh`.

**Tokens.** Only a home can read its token. Iteration, encrypted index and digest fit into a live token, so the live round log keeps them by round and for the usual time. Anchors and the tokens
of frozen slots go into an opaque row per agent. The ledger slices rows, and knows no old rule.

**Check.** The ledger and simulation tests of 61810fa6 recorded 3,627 logs. Each was replayed to its middle and to its end by that release and by the conversion.
All 139,289 final runs had equal totals, counts, times, stop reasons and attendance, and 1,469 open runs ended with equal rounds. 10 joining runs lost their count of ready homes, which the next heartbeat reports again.

**Size.** 40,000 stand-ins on three hosts, with 8 plans of 96 slots and three final runs, on 4 cores: the replica (127 MB, with a snapshot of format 6) answered after 28 s and the hosts (124 MB each) after 45 s.
The old release took 13 s and 20 s for its first start, with the import of the plans. All selections of the final rounds and of rounds 1, and all totals, were equal. One run.
