# 0790: A few resubmitted selections were counted twice (A3's rest)

**Found by** the author of journal 0590, and a model tester of that fix.

**How it showed.** 20 homes submitted their selected plan as the default, and 40 other revisions completed a batch. The total had the 20 shifts twice.
A home that did so beside a new candidate could not move until other homes filled a batch.

**Cause.** A default plan that includes the counted shift splits one small change into a large offset and a large move that cancel. Batches and moves are opened
independently, so a total can get one without the other. Journal 0590 tried to open both together, which needs `min_movers` such homes.

**Fix.** The split changes instead. A plan set has a *reference*, which is its anchor and the origin of its shifts (`PlanChain`, `ReferenceChooser`). If the new default plan includes the
counted shift, the reference excludes it. The offset is then the real change, and no move is needed. `ShiftOverlap`, the special case for reordered plans and the batch's statistic are gone.
An instruction is the candidate with the counted load, if there is one.

No format changes. The digest in a token is a keyed hash of the chain of plan sets and indexes, and the home finds it by searching its stored versions, with 10 bits per element to prune.

| option | why not |
| --- | --- |
| A batch replaces anchor and shift at once | The ledger needs the sum of the anchors for `--fresh`, which would open the shifts of the few homes |
| Store the reference at the host | A disk write before a reply, and one more file that an old disk lacks |
| Always measure from the nearest old candidate | An ordinary revision of a home without a shift would need a move |
| Ask whether the new default plan is nearer to the selection than to the old default | Built. An unrelated constant plan passed by chance (`RevisionTest`). Now the added and the removed load must each show in the steps between slots |

That test is still a guess. If it wrongly says yes, the home is counted at its old selection until its batch, and exactly after it. If it wrongly says no, the home is an ordinary revision and is listed as `waiting`.

**Limits.**
- A chain has four elements, since a digest has 64 bits. Beyond that the reference is the default plan again.
- `--fresh` starts such a home at its reference, which may be none of its plans. It moves like any revised home. Until then `moved_count` is one too low for it, and is never shown below 0.
- Reordered plans with a new forecast and new local costs are counted at the right load, but read as an estimate until the home's next approved reply. That is a regression.
- The home needs all sets of its chain to move again after a disk loss.

**Regressions, found by a model tester of this fix.**

| how it showed | cause | change |
| --- | --- | --- |
| 25 homes that offered only an unselected old candidate missed a batch, and a broken cap counted as met | The reference was kept although the counted load was gone, so the change was a move | It is kept only if that load is still offered |
| Two results gave the energy of one home's third revision | A full chain kept its reference, so the energy travelled in a move | It takes the default plan |
| After a disk loss, resubmitting the counted plans did not resolve a home | The chain needs the earlier sets | If a new candidate is the reference, in power and cost, the chain names only the new set. **Otherwise the regression stays**: the home is counted exactly and follows its backup, but cannot move on that date. I kept the fix, since a wrong total in plain use is worse |

**Tests.** `RevisedShiftTest`: the two former expected failures, and new cases for the opt-out and for two of the regressions. `PlanDigestsTest`.
