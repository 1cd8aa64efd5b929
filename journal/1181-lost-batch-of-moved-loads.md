# 1181: A lost batch of moved loads was never counted

**Found by** a model tester of journal 0980's fix.

**How it showed.** 100 of 150 homes moved a load, and a restore lost the amendment that counted them. All 100 stayed `waiting` in every later amendment.

**Cause.** The homes that a repeated batch omits must be openable by themselves. Moved loads are so only if every offer is one, and the unknown offer of a lost batch has no trait.

**Fix.** `BatchRule` also permits a split that omits `min_movers` known moved loads, if the batch has only moved loads. If the batch changes the delivery day, so must the omitted ones.

| option | why not |
| --- | --- |
| Give the unknown offer `MOVES_LOAD` | It would count toward `min_movers`, and moved loads would hide the energy of an absent home |

**Cost.** None. As for other lost batches, `min_movers` homes stay `waiting`.

**Tests.** `LostRunTest.countsMovedLoadsOfALostBatch`, a former expected failure, and two cases of `BatchRuleTest`.
