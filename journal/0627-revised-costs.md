# New costs made estimates that the run did not report

**Found by** a model tester of the core. After homes resubmitted the same schedules with other costs, 222 of 240 selections were estimates, and all homes `selected`.

**Cause.** A total counts local costs too, but an offset without watts made no offer. The anchor kept its old cost, so no plan matched.

**Fix.** It is an offer now. That alone left all 240 homes `waiting`, since none changes its energy. So `min_movers` such offers are a batch. Holders treat them like
exposed sites, and only the coordinator enforces their number: the sum has no load.

**Test.** `LateAdmissionTest.opensOtherCostsOfDefaultPlansInABatch`. The script holds.
