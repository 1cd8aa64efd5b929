# 2150: Format 7 is frozen, like the formats before it

**Problem.** This round changes what the ledger's state machine refuses and computes: zones of amendments, caps, backups, admission. A replica of d1a85489 holds a log
whose replay depends on the old rules. The work that preceded this round had already added two refusals to `RunAdmission` without a new version. A stored log with a conditional first run would have replayed as refused, and lost that run's rounds.

| option | result |
| --- | --- |
| Keep version 7, and key each new rule on a new field of the command | Not built. Zoning happens when a run opens, so every change of it would need the old code beside the new, in the live path |
| Skip the new refusals for entries of version 7 | Not built. It covers refusals, but not computed state |
| Require a snapshot before the upgrade | Not built. A crashed ledger, such as one that X1 has stopped, cannot take one |
| **Freeze the state machine, and convert at the first entry of format 8** | Chosen, as in 1340. It adds about 7,200 frozen lines to `migration` |

The copy was cut from d1a85489's sources by reachability of members, with the compiler's own symbols. Replies were removed by hand. It shares the cost functions and aggregates with the live code.
The formats 3 to 6 now convert to the frozen format 7, so their converters never change again, and a log that d1a85489 converted without a later snapshot replays in both steps.
The last step passes encoded blocks to the live codec, so a field that format 8 adds has its default. Runs are released one by one, and unfinished ones continue.

**Check.** d1a85489, instrumented to write a checksum of its snapshot after every entry, recorded 1,979 logs in 180 simulator seeds and its route tests. The frozen copy gave the same checksum after every entry of all of them,
and each result converted. `Format7ReplayTest` keeps 24 of them, chosen greedily for their pairs of consecutive commands.

**Cost.** The ledger format is 8 and the wire version 7, so all processes upgrade together.

**Testers.** One showed the loss on the earlier work: after an upgrade, a first dry run and every later run were gone, and mixed wire versions counted nobody. Another found that the conversion lost a committed cap on the total,
which format 7 kept only within the upper limit. `CapConverter` recovers it from each run's reduction and its predecessor; two more recorded logs cover that.
The earlier work also had `GET plans` list one plan during an opt-out, against d1a85489's documented behavior. It lists all again.
