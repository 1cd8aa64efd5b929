# 0605: A raised power limit made healthy roots faulty

**Found by** a model tester of the clients.

**How it showed.** Three of six homes raised their power limits and revised. The ledger refused the amendment's round, and each root in turn was named as faulty.

**Cause.** A home's limit was added to the ledger's sum only when it joined.

**Fix.** Each round raises that sum to the limits that the joined homes announce now. A home that this coordinator has not heard counts at the others' mean.

**Test.** `RevisedShiftTest.anAmendmentCountsPlansAboveThePowerLimitsOfItsBase` violates `CONTAINED` without the fix.

**Cost.** If the absent homes have lower limits than the mean, the ledger's check is looser by the difference. If they have higher ones, part of a rise can be missed.
