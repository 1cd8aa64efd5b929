# An amendment that is open when the next day becomes final

**Problem.** Load after midnight was frozen only if the next day had a result when the amendment opened. If that result came
a moment later, 111 of 400 homes still changed their load in it.

The options were compared by reading; only the last was built.

| Option | Verdict |
| --- | --- |
| Freeze whenever the next day has an open run | From noon on, no cap could move charging past midnight. That run can also open later |
| The ledger refuses rounds that change the lookahead | Members learn the freeze from the immutable specification, so the search would stall |
| Always reopen the amendment | Committed rounds would be withdrawn |
| Delay the next day's result | It has a cutoff |
| Freeze at the opening if the next day is due first. Otherwise, in the entry that finalizes the next day, reopen an amendment without rounds, and finalize one with rounds | Chosen |

The cost: an amendment that is ended this way can leave a cap unmet, and must be repeated. That needs a next day that converges
early or opens late. The rule is a flag of the request, because logs of earlier releases hold rounds that it would refuse.
