# After a restore, new prices brought back an old cap

**Found by** a model tester of the operator's tools. The repeat of an abandoned amendment with a cap of 6 kW had the date's stored 20 kW again, because the operator had changed only the stored prices.

**Cause.** Journal 0947 applied all stored inputs if any differed from every run of the date.

**Fix.** The cost with its curve, the lower limit and the upper limit are each compared and applied by themselves.

**Test.** `InheritedSettingsTest.keepsTheCapOfAnAbandonedAmendmentIfOnlyTheStoredPricesHaveChanged`, which failed before. **Cost:** none.
