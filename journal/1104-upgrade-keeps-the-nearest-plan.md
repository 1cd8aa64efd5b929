# 1104: The upgrade from 25b67d8 changed a final instruction, so a load ran twice

**Found by** a model tester of the operator's tools, in 3 of 400 and 2 of 240 homes with random revisions, and then with a script.

**How it showed.** A home revised after the result, with a new default plan beside its selected candidate. 25b67d8 served the new default, as the nearest shift. After the upgrade the host served the selected candidate, also for the elapsed slots.

**Cause.** The fix of A3 prefers a candidate with the counted load. It applied to stored rounds too, and 25b67d8 left no record of what it had served.

**Fix.** A stored round says whether this rule applies. The field is absent in what earlier releases stored, and a final round keeps its first confirmation when it is fetched again. Such a round and plans without a request time get the nearest shift, as before.

| option | why not |
| --- | --- |
| The age of the plans alone, as in 0707 | An amendment after the upgrade counts those plans by the new rule, so the instruction must follow that |
| The format of the run | A run that is open during the upgrade is finished by the new members |

**Test.** `UpgradedRevisionTest.aChargeThatHasRunIsNotRepeatedAfterTheUpgrade` fails without the fix.

**A second rule**, found by a model tester of this fix in 9 of 240 random histories. Reserved plans that 25b67d8 had activated in an amendment failed the newer checks of 0900, so the home returned to its older plans and charged again.
Without a record, a round of an earlier release now takes the latest plans for its run, as that release did. `reservedPlansThatAnAmendmentHasActivatedStayInForce` fails without that.

**Cost.** One field in a host's stored round. Until its next request or amendment, such a home keeps the instruction of 25b67d8, which the total may not count.
