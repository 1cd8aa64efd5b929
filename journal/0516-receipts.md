# 0516: Receipts and `counted_as` (E4, E10)

**Found.** A model tester who checked clients' histories, and one of the household interfaces. An amendment gave `at_start`, counted plans got
`next_run`, and a home outside the roster had `standard_profile`.

**Cause.** An amendment has no start at which it takes plans. The receipt knew only tokens with one plan set. A missing token was read as the standard
profile's.

**Fix.** A run with ancestors gives `if_cost_allows`. After the close, a token of two plan sets is resolved. `counted_as` is null without a token.

**Test.** `HostHistoryTest.anAmendmentPromisesNoAdmissionAtItsStart` and the test of [0515](0515-order-of-versions.md);
`InstructionRoutesTest.aHomeOutsideTheRosterIsNotCounted`.
