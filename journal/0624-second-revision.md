# A second revision after a subtracted batch was never counted

**Found by** a model tester of the core. All 240 homes stayed estimates through three amendments, with a published peak of 170 kW for a real 271 kW.

**Cause.** Any new offer of a home in an uncommitted group counted as no change of energy, because that energy might cancel (journal 0311).

**Fix.** The fields of an offer's id (journal 0623) tell whether it does. Groups that an earlier release recorded lack them, and keep the old rule.

**Test.** `RepeatedBatchTest.countsHomesThatReviseAgain`. The script holds.
