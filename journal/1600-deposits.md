# 1600: A recorded total outlasts its root and its leader

Replaces the repeated report of [1401](1401-lost-round-zero.md).

**Problem.** The ledger records a round's tokens before the root reveals the total, so no plan in it is novel afterwards. If the root or the leader then failed, the next update
left 32 random homes per zone out, or all if they were fewer than 64. That was no rare case: half of the field seeds have a root that damages its first round of the search, which has the gate's update.
A trace of 3,000 homes (`mixed`, seed 701) showed 84 homes updated, the round refused, and 32 of them waiting to the end.

| option | why not |
| --- | --- |
| A collector reports every update again, as it did for round 0 | The coordinator holds the sealed masks, so it does not outlast the leader. And the new total without moves, minus the lost one, is a sum of moves that were judged without the update's plans |
| Record the update's total as a checkpoint before the search | One more seen total, and its own reveal can be lost in the same way |
| Take a total that never arrived to be unseen | The frequent case is a damaged total that did arrive. A late message can also reach a gateway |
| The root seals the round to a deputy, unverified | A root that damages its reveal may damage the copy too, and then keeps others out (I9) |
| One verifying deputy | Built first. `FaultyFirstRootTest` has two faulty devices; the second was the deputy, which nobody could name |

**Choice.** Before the record, the root seals the round to three collector candidates on other hosts. Each compares it with the checksums of the tokens, and three accusations convict a root before anything is seen.
The verified copies go into the ledger with the tokens. A later epoch asks the deputies, takes the first answer that matches, commits it without its claims, and only then loads the new root.

Only rounds with an update are deposited, since a lost total of moves keeps nobody out. Each costs two round trips. Round 0 no longer needs a collector, which saves one.

**Result.** In `DepositTest` no home waits after a leader or a root fails in that interval; before, 32 did after a leader in round 0, and after either in an update. Seed 701 ends with no home waiting, and its gap fell from 0.48% to 0.32%, together with [1601](1601-time-after-the-gate.md).

**Wrong guess.** That this would close the gap to 61810fa6 at 120 homes. The median of 42 runs stayed at 10-11%, although the median count of uncounted homes fell from 11.5 to 7. See [1602](1602-reserve.md).
