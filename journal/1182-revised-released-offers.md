# 1182: A second revision with the energy or the night of a subtracted one was never counted

**Found by** a model tester of the core. 25b67d8 has it too.

**How it showed.** 100 of 200 homes raised their forecast after the search, so their batch was subtracted. They then moved a device, or revised only the daytime of plans with a new night load. No amendment counted any, and a broken cap counted as met.

**Cause.** An offer that repeats the energy or the lookahead of a released one hides no other in that quantity, since the two sums can be subtracted. If all offers repeat it, no batch had enough that hide.

**Fix.** `RevisedBatchRule` takes such a batch as two: the released offers of its members, and the differences from those. It follows from both, so it is safe if both are.
- The released offers must be a permitted part of their group. The coordinator records them as a batch first, so later batches respect that split.
- Energy, lookahead and load must each differ from them in no home, or be new in `min_movers`. The ids in the offers tell that.
- A whole group may be opened again, whatever its recorded traits.

The rule applies only if the others select no batch. It leaves out carry-overs, exposed sites, lost batches, homes in two released groups and offers that undo a committed one.

| option | why not |
| --- | --- |
| Give those offers `MOVES_LOAD` | Not built. Two parts of the group, one with old and one with new offers, could then leave one home's energy |

**Cost.** One more table in that log entry. If a member is absent, or a few also change the repeated quantity, `min_movers` homes wait, and a group below twice that size waits whole (journal 0983).

**Open**, found by a model tester of this fix. If the homes keep their energy and all change their lookahead, as any move before noon does in a 36-hour plan, no id tells that the delivery day changes too, so they still wait.
So do homes with two subtracted batches. Each has an expected failure.

**Tests.** `RevisedBatchRuleTest`, `RevisedBatchTest`.
