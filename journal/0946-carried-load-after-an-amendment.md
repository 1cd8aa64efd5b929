# The next day's baseline lacked load that nobody had moved

**Found by** a model tester of the operator's tools. After an amendment with new homes, the next morning's "before" was 2,146 W for 4,219 W.

**Cause.** The carried load was the result minus the date's first round 0, which includes every later home and revision.

**Fix.** It is the result minus the sum of its anchors, which the ledger already stores for `--fresh`. Retention now keeps that sum, so that a baseline does not change after 35 days.

**Limit.** The sum is unknown in ledger format 4, and if round 0 had shifts (journal 0735). Those days keep the earlier estimate.

**Test.** `EnrollmentRoutesTest.aHomeThatAnAmendmentAddsIsNoCarriedLoadInTheNextBaseline`, which fails without the fix. **Cost:** a run with a lookahead keeps a third total per zone for good.
