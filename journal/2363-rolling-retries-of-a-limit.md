# A missed limit reopened a search every interval, and a proved one never

**Found by** a model tester, from the code.

**Cause.** Only a proof stopped the retries of an unchanged shortfall, and it did so even if it had taken offline homes as fixed.

**Fix.** A rolling amendment whose search ends before its deadline has tried its shortfalls. They are tried again when they change, which includes a slot becoming frozen, or when a home that the result did not reach makes a statement.

**Test.** `AmendmentRoutesTest.searchesForAnUnchangedShortfallOnlyOnceUntilAHomeReturns`.
