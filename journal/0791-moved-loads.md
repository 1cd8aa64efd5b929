# 0791: A revision that only moved a load was never counted

**Found by** model testers of the core and of the clients.

**How it showed.** 240 homes moved their default charge from the evening to noon. After two amendments all were estimates, and the total had 161 kW where the instructions had 815 kW.

**Cause.** A batch needs `min_movers` changes of energy.

**First fix, undone.** `min_movers` offsets that all keep their energy were a batch. A model tester then let the search move 59 of 60 such homes back, and two totals gave the last one's change.
The sketches see only shifts, and the offers' ids only offsets.

**Fix.** If `min_movers` such offsets of a zone wait in an amendment or a fresh run, its polls say so. Those homes keep their anchor's reference (journal 0790), so the change is a revised shift. The root approves it whatever it costs,
and the sketches cover it. Fewer homes, and those of a first run, still join any batch of others. A home does not convert an offset that a restore may have lost.

Carry-overs must not become moves, because their sum is public. They keep the first fix, with a third masked count for the holders, and such a batch always omits `min_movers` of them.

**A regression, found by a model tester.** The next revision of 40 such homes took its default plan as the reference, so its offset removed the original load again. The revisions of a default plan that includes a shift
now include it too (`RevisedShiftTest.revisionsAfterAMovedLoadCountItOnce`). Those homes then need their earlier sets after a disk loss, and convert no further offset.

**Left.** A first run counts moved loads only in a batch of others. A move can undo an offset in the same way if the two plans differ in energy; that leak is older (`movesThatUndoABatchHideNoOther`, an expected failure).

**Tests.** `SubtractionTest.movedLoadsHideNoChangeOfEnergy`, `movedLoadsThatAreTakenBackHideNoOther`, `movesThatUndoMovedLoadsHideNoOther`, `aBatchOfMovedCarryOversOmitsMinMovers`.
