# 0221: Zones in the tree

**Problem.** A node's committed total must be exact, and only sums may be opened. So no cohort, pool or merged proposal
may span two zones.

| question | options | choice |
| --- | --- | --- |
| Where node prices travel | In the root's signal, to every host: about 580 KB per poll at 500 zones and 144 slots (computed). In each cohort's poll | The cohort's poll, and empty for a zone without prices |
| Where the approval gets node totals | From the signal, which passes through the operator and would show it each approved pool. From the root's own state | The root's state. `GridPenalty` has no wire format. Prices still follow a node's total in its priced slots |
| Cover of a late join | One share for the run: a zone of 1,000 homes needs about 67%, which would move as much of every other zone. One per zone | One per zone, and 0 where nobody waits |
| Size of that cover | 512 from the run's participants, which a zone of 1,000 with many offline homes cannot supply. A third of the zone's, up to 512 | The zone's |
| One zone lacks cover | Open the others at once; an amendment would then admit the last zone only if the cost does not rise. Wait without limit; two zones whose retries alternate could block forever | Wait up to three attempts |
| A zone has 1-31 plans past midnight | Drop the run's lookahead. Leave the zone out of round 0. Leave those homes out | Leave those homes out |
| Rank of a home in its zone | A table, or a scan per lookup | A table of 4 bytes per home, and none for one zone |

The reserve compared rounds by the peak saved. With the shortfall ranking first, a deferred round can be worse than the
last committed one, so the root now compares exact costs before it proposes it.

**Found by `RANDOM_GRID`.** With subtree feedback, cohort 0 approves outside the root's decision and has no grid penalty.
That threw in 16 of 60 seeds. The empty penalty now accepts every zone.
