# E3: the next day's "before" was wrong with only long plans

**Found by** a model tester of results: 295 kW instead of 844 kW, with plans of 36 hours that lose 10% by preheating.

**Cause.** `CarriedLoad` takes energy that the horizon has gained for the repeated morning of short plans. A loss looks the same.

**Fix.** The offers of a released batch already say whether each default plan has its own lookahead. The ledger keeps two flags of them per run, and
nothing is attributed to short plans if there is none. Choosing the share that leaves the least carried load would pass the tester's case,
but not one in which long plans both lose energy and move load past midnight.

**Limits.** With mixed lengths, with stand-ins beside enrolled homes and for results of format 5, the figure remains the documented estimate.

**Test.** `OvernightSavingsIT.takesNoLossOfALongPlanForLoadAfterMidnight`.
