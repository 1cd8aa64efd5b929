# An amendment blamed its healthy root

**Found by** a model tester of the latest fixes. After a restore had lost an amendment, or after homes had missed their counted charge, every amendment named its root
as faulty and moved nobody: 1.5 kW published for 12.3 kW instructed.

**Cause.** Two fixes met. Elapsed slots now stay as they were served (B4), so a home can be unable to follow its shift without having new plans. The root may raise an amendment's
cost for revised shifts (A3). But the ledger permitted that only if a token named another plan set.

**Fix.** The coordinator, which hears the members' statuses, states in the round that a shift was revised, and the ledger then accepts it as the amendment's round 0.
The root cannot set that flag. Making the root stricter instead would have kept the false total.

**Test.** `ContinuedRunTest.raisesTheCostWithoutNewPlansOnlyForRevisedShifts` fails without the ledger's rule. The coordinator's part was checked only with the tester's scripts.
