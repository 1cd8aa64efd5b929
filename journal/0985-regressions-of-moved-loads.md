# 0985: Regressions of journal 0980

**Found by** a model tester of that fix.

**Revisions after midnight hid nothing.** 40 homes changed only their lookahead and one moved a load, so the batch's delivery day was that home's change. Offers now state whether they keep the day, and none or `min_movers` of a batch of moved loads must change it.
Only the coordinator checks that. Test: `SubtractionTest.revisionsAfterMidnightHideNoMovedLoad`.

**Homes lose an unchanged night plan (open).** 60 homes revised their unselected default plan, and one also its base load. The retry of journal 0980 sent all 60 to the evening, which broke a cap. Before, those totals revealed the one home.
I built a root that keeps the last round if the revised moves nearly restore it. After two amendments, all of 40 or 60 revising homes were then estimates; I did not trace that, and dropped it.
Expected failure: `MovedLoadTest.homesKeepAnUnchangedSelectionBesideOneChangedHome`.

**A lost batch of moved loads is never counted (open).** Its unknown offer lacks `MOVES_LOAD`, so the omitted part can never be opened. No fix was built. Expected failure: `LostRunTest.countsMovedLoadsOfALostBatch`.
