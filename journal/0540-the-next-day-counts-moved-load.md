# A11: the next day's result omitted load that an amendment had moved past midnight

**Found by** a model tester. An open amendment had moved load past midnight, and a run for the next day converged. Both became final in one
entry, so the homes carried that load over only afterwards: 44 of 400 homes and 51 kW, without a warning.

**Cause.** Journal 0351 ends such an amendment in the entry that finalizes the next day. Its committed rounds then take effect too late.

**Fix.** The conflict is resolved when the later of the two runs opens. The next day's run may close first if it ends at convergence, or if
its cutoff is less than 98 s after the amendment's (the longest closing margin plus a join period). An amendment without rounds is then frozen.
One with rounds ends at once, and the new run gets a fixed start at least a join period later.

| other option, compared by reading | why not |
| --- | --- |
| End the amendment at the next day's round 0 | The carry-overs would be revisions, which need a batch and may raise the cost |
| Delay the next day until the amendment's cutoff | It has its own cutoff |

**Tests.** `AdjacentDaysIT` on real processes (100 kW for a real 400 kW without the fix), and three new cases of `NextDayGuardTest`.

**Cost.** The amendment ends earlier than before, and can leave its cap unmet. The run that ends it cannot start before its `start_at`.
