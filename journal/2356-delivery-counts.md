# Homes were in no count of a delivery (W9)

**Found by** a model tester.

**Symptom.** Homes that reconnected as a delivery run ended, and faulty ones, were neither metered, waiting nor unreached.

**Cause.** The waiting homes came from the root's last decision, and the unreached ones from the attendance at the close.

**Fix.** `DeliveryCounts` divides the one table. A delivery run keeps a home's answer when it disconnects. Homes that answer without readings have their own count: as the remainder, they would be "not reached", with the advice to collect again. A home that an earlier collection has metered can also be waiting or unreached, because its corrections must be reported.

**Test.** `DeliveryTest.everyHomeIsInOneCountWhileHomesReturnAndLeave`.
