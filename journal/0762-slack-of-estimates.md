# 0762: A run with an estimate had no bound and no proof (C13)

**Found by** the author of 0596, whose fix caused it, and by model testers of results and of histories.

**How it showed.** One late or revising home left a run without a certified gap. An amendment with such a home and an infeasible cap searched until its deadline.

**Causes.**
1. The total lacks the unopened offsets, so 0596 withheld every claim.
2. Any change of plans voided the last round's bound, also in the last milliseconds.
3. The last bound had the time of five moves. On one machine that is too little to subtract a batch, poll and commit.

**Fix.**
1. A second statistic, the slack, bounds how far the total overstates each home's weighted load. The member rounds it up to 1, 4, 16 or more kW. The coordinator adds the standard profiles, which
   members do not know. The search steers by the regret alone, so its phases are unchanged.
2. The last total keeps its bound, with the changed homes taken out of its count.
3. The last 2 s, at most a twentieth of the window, are left for the bound.

| option | why not |
| --- | --- |
| Fix the estimates, and state a smaller count | True as stated, but the bound would again exceed the peak of the instructions (C4) |
| The exact slack | An equation for a known home's offset in every iteration |
| The power limits | 17 kW per estimate instead of 1-2 kW |
| Add the slack to the regret | The search would chase a gap that no move closes |
| Only the first two parts | Built. The simulator's test passed, but both `k7` scripts still failed |

**Tests.** In `ClaimCoverageTest`: the two former expected failures, `aBoundHoldsForRevisionsThatTheTotalLacks` and `aRunWithSlowHomesAndRevisionsUntilTheCloseHasABound`.
C4's test is unchanged. `EstimatedHomesIT.qualifiesTheBound` is back.

**Left.** `k7_peak_run_without_bound.py` holds. In `k7_no_lower_bound.py`, with slow homes and a revision every 20 ms or more until the close, five of six runs on a loaded machine still had no bound.
In a trace, an awaited iteration took 0.9 s. The first one was spent on a batch that was then subtracted, and the next did not end before the close. Subtracting first would save one of them.
The expected failure is `aRunWhoseLastIterationStallsHasABound`.

**Cost.**
- A reply has 8 more bytes.
- The certified gap is loose on a small roster: 3.4% with 33 estimates among 600 homes, against 0.10% in the control.
- With a single estimate, the operator can tell whether that home's weighted mean load has fallen by more than 1, 4 or 16 kW.
- A limit that is infeasible by less than the slack is still searched for until the iterations run out.
