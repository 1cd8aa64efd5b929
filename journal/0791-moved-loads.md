# 0791: A revision that only moved a load is never counted

**Found by** model testers of the core and of the clients.

**How it showed.** 240 homes moved their default charge from the evening to noon. After two amendments all were estimates, and the total had 161 kW where the instructions had 815 kW.

**Cause.** A batch needs `min_movers` changes of energy.

**First fix, undone.** `min_movers` offsets that all keep their energy were a batch. A model tester then let the search move 59 of 60 such homes back, and two totals gave the last one's change.
The sketches see only shifts, and the offers' ids only offsets.

**Second fix, undone.** If `min_movers` such offsets waited in an amendment, those homes kept their anchor's reference (journal 0790), so the change became a revised shift that the sketches cover. The script held. A model tester found two
wrong totals: the next revision removed the original load again, and `--fresh` returned the homes to an anchor that was none of their plans. The first was repaired, and that rule stays for resubmitted plans: the revisions of
a default plan that includes a shift include it too. The second was not traced.

**What stays.** Carry-overs that keep their energy are a batch, with a third masked count for the holders. Such a batch always omits `min_movers` of them.

**Next.** A sketch of anchor plus shift would make the first fix safe. It would also close an older leak, in which a move undoes an offset that changes the energy.

**Tests.** `SubtractionTest.aBatchOfMovedCarryOversOmitsMinMovers`. Expected failures: `anAmendmentCountsMovedLoads`, `movesThatUndoABatchHideNoOther`.
