# 0710: A few homes missed round 0 despite `at_start` (rest of E4)

**Found.** A model tester saw 4 of 800 connected homes under faults. The simulator shows the same result if one home's answers are lost in the first second.
Whether that was the tester's trigger is unknown.

**Cause.** Round 0 was repeated only if a tenth of the cohorts failed. A lost reply cannot be sent again, and fewer than `min_movers` homes never form a batch.

**Fix.** Round 0 is also repeated if the reachable homes that it lacks are too few for a batch. The bound of three attempts and 2.4 s stays, since no step may
wait for one agent. So the receipt remains a prediction for a home that fails in every attempt, or whose zone is too small.

**Cost.** Up to two more attempts of round 0. Not measured.

**Test.** `HostHistoryTest.aHomeThatLosesAnswersAtTheStartIsCountedAsItsReceiptSays`.
