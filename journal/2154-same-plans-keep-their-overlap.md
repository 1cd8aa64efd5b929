# 2154: The same plans keep their meaning (R9, W12)

**Found by** a model tester. After the upgrade from 61810fa6, the unchanged result of `GET plans` got 409 (R9). And tomorrow's same plans, sent again with `overlap=add`, restored a night load that today had moved (W12).

**Cause.** A request counted as a repetition only with the same `overlap`. The conversion stores `add` or `replace`, which `GET plans` does not show. So the plans were checked as new ones: of 300 converted histories, 104 got 409, and 60 moved a load.
With a new `add`, the host took the plans as planned around the current night, although their power still had the earlier one.

**Fix.** The same plans without the parameter keep the stored meaning, converted or not. With `add`, they keep the night that they included, less the runs that they state as their own.

**Tests.** `ConvertedNightTest`, and the two `theSamePlansWithAnAddedOverlap` cases of `NightLoadsTest`.
