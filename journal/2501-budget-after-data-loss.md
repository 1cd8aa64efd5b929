# 2501: The budget after a lost disk or a restore

A model reviewer of 2321 noted both.

**A lost disk gave the budget back,** because changes to plans that a home cannot resolve were skipped. Each now takes a set. The last set stays, or a rolling optimizer would wait for the rest of the day; so each lost disk permits one more repetition.
Test: `NoveltyTest.lostPlansUseUpTheBudget`.

**A restore stopped all changes after max(k, 8) totals,** which is two hours of rolling amendments in a small zone. The ledger dropped the date's tokens, so every total had to count as a repetition.
It now keeps them, and goes on recording. No plan is novel, as before, but the ordinary budget applies, less a set per lost run. The old limit remains as a minimum if runs are lost, and for the lost runs themselves, since an operator can repeat a restore.
That removed the special cases of an incomplete history from the ledger, the coordinator and the member. A restored date now takes as much memory as any other.
Test: `RepeatedTotalsTest.newForecastsAreCountedLongAfterARestore`.
