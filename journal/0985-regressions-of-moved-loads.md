# 0985: Regressions of journal 0980

**Found by** a model tester of that fix.

**Revisions after midnight hid nothing.** 40 homes changed only their lookahead and one moved a load, so the batch's delivery day was that home's change. Offers now state whether they keep the day, and none or `min_movers` of a batch of moved loads must change it.
Only the coordinator checks that. Test: `SubtractionTest.revisionsAfterMidnightHideNoMovedLoad`.
